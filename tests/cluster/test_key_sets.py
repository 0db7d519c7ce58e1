"""Joins on each kind and size of key set are exact, and their downloads are bounded."""

import pytest

from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query
from harness.key_sets import JOIN_CONDITIONS, QUERY_TEMPLATES, make_events_sql, make_keys_sql
from harness.proxy import CountingProxy
from harness.results import assert_results_equal, compute_download_bound, fetch_result

ROW_COUNT = 300_000
DOMAIN_SIZE = 400_000
DETAIL_COUNT = 3_000_000
REMOTE_TABLES = {
    "events": make_events_sql(ROW_COUNT, DOMAIN_SIZE),
    "details": f"SELECT i AS detail_id, (i // 3000)::INTEGER AS amount FROM range({DETAIL_COUNT}) r(i)",
}


@pytest.fixture(scope="module")
def reference(cluster):
    with connect_plain_duckdb(threads=4) as connection:
        connection.execute("ATTACH ':memory:' AS wh")
        for name, sql in REMOTE_TABLES.items():
            cluster.load_query(name, sql, "--create", "--cluster-by", "amount")
            connection.execute(f"CREATE TABLE wh.{name} AS {sql}")
        yield connection


@pytest.mark.parametrize("key_count", [0, 1, 3, 2049, 300_000])
@pytest.mark.parametrize("key_kind", JOIN_CONDITIONS)
def test_join_equals_plain_duckdb(cluster, reference, key_kind, key_count):
    with CountingProxy(cluster.endpoint) as proxy, connect_warehouse(proxy.endpoint, cluster.token) as client:
        for connection in (client, reference):
            connection.execute(f"CREATE OR REPLACE TABLE keys AS {make_keys_sql(key_count, DOMAIN_SIZE)}")
        for template in QUERY_TEMPLATES.values():
            sql = template.format(JOIN_CONDITIONS[key_kind])
            expected = fetch_result(reference, sql)
            proxy.reset_counters()
            assert_results_equal(fetch_result(client, sql), expected)
            assert proxy.bytes_downloaded <= compute_download_bound(expected)


@pytest.mark.parametrize("key_kind", JOIN_CONDITIONS)
def test_key_set_prunes_a_further_remote_table(client, reference, key_kind):
    sql = f"""SELECT count(*), sum(detail_id)
              FROM wh.events e JOIN ({make_keys_sql(1, DOMAIN_SIZE)}) k ON {JOIN_CONDITIONS[key_kind]}
              JOIN wh.details USING (amount)"""
    expected = fetch_result(reference, sql)
    assert expected.rows[0][0] > 0
    assert_results_equal(fetch_result(client, sql), expected)
    assert get_last_query(client)["rows_scanned"] < DETAIL_COUNT
