"""The fixture of the tests that check the downloads of statements with Python UDFs."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint
from harness.results import assert_results_equal, compute_download_bound, fetch_result

SHIPMENTS_QUERY = """
    SELECT i AS id, (hash(i) % 500)::{route_id_type} AS route_id, (hash(i, 1) % 100000)::BIGINT AS charge,
           md5(i::VARCHAR) AS note
    FROM range(300000) rows(i)
"""


@pytest.fixture(scope="module")
def route_id_type():
    """The type of wh.shipments.route_id in check_statement. A module can override it."""
    return "BIGINT"


@pytest.fixture(scope="module")
def check_statement(small_cluster, route_id_type):
    """Yields a function that compares a result with plain DuckDB's, and its socket bytes with the download bound."""
    small_cluster.create_table("shipments", SHIPMENTS_QUERY.format(route_id_type=route_id_type))
    proxy = RecordingProxy(small_cluster.endpoint)
    connection, oracle = connect_endpoint(small_cluster, proxy.endpoint), small_cluster.connect_oracle()
    for database in (connection, oracle):
        database.create_function("clean", lambda text: text.upper(), ["VARCHAR"], "VARCHAR")
        database.create_function("get_zone", lambda route_id: route_id % 100, ["BIGINT"], "BIGINT")
        database.execute("CREATE TABLE plan AS SELECT i AS route_id, 'region ' || i % 3 AS region FROM range(250) r(i)")

    def check_result_and_download(sql):
        expected = fetch_result(oracle, sql)
        proxy.reset_counters()
        assert_results_equal(fetch_result(connection, sql), expected, is_ordered=False)
        downloaded_bytes = proxy.bytes_downloaded
        assert downloaded_bytes <= compute_download_bound(expected), f"{downloaded_bytes=}, {len(expected.rows)} rows"

    yield check_result_and_download
    connection.close()
    proxy.__exit__(None, None, None)
