"""Analyst queries on string keys without clustering: results equal plain DuckDB, and downloads are bounded."""

import pytest

from harness.cluster import connect_warehouse
from harness.proxy import CountingProxy
from harness.results import assert_results_equal, compute_download_bound, fetch_result
from harness.retail import read_queries, register_udf

pytestmark = pytest.mark.usefixtures("retail_directory")
LARGEST_BOUND_BYTES = 160_000


def fetch_counted_result(cluster, sql):
    """Returns the result of `sql` and the bytes that the client's socket received, ATTACH included."""
    with (
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token, threads=4) as client,
    ):
        return fetch_result(register_udf(client), sql), proxy.bytes_downloaded


@pytest.mark.parametrize("query", read_queries(), ids=lambda query: query.name)
def test_result_is_exact_and_download_is_bounded(cluster, plain_duckdb, query):
    # The split query runs first, so it cannot read a file that the reference's COPY wrote.
    actual, bytes_downloaded = fetch_counted_result(cluster, query.sql)
    register_udf(plain_duckdb).execute("ATTACH 'reference.duckdb' AS wh (READ_ONLY)")
    expected = fetch_result(plain_duckdb, query.sql)
    assert expected.rows
    assert_results_equal(actual, expected, query.is_ordered)
    assert bytes_downloaded <= compute_download_bound(expected) <= LARGEST_BOUND_BYTES


@pytest.mark.parametrize("table_name", ["orders", "page_views"])
def test_downloading_only_the_matching_keys_exceeds_every_bound(cluster, table_name):
    sql = f"SELECT customer_id FROM wh.{table_name} SEMI JOIN 'accounts.csv' USING (customer_id)"
    assert fetch_counted_result(cluster, sql)[1] > LARGEST_BOUND_BYTES
