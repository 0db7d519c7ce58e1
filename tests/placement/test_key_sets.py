"""Joins on each kind and size of key set are exact, and their downloads are bounded."""

import pytest

from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query
from harness.key_sets import JOIN_CONDITIONS, QUERY_TEMPLATES, make_events_sql, make_keys_sql
from harness.proxy import CountingProxy
from harness.results import assert_results_equal, compute_download_bound, fetch_result

pytestmark = pytest.mark.shares_cluster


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


def test_integer_keys_are_uploaded_in_under_a_byte_each(client, reference):
    keys_sql = "SELECT (hash(i) % 1000000)::BIGINT FROM range(50000) r(i)"
    sql = f"SELECT sum(amount) FROM wh.details WHERE detail_id IN ({keys_sql})"
    assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql))
    assert get_last_query(client)["bytes_uploaded"] < 50000


def test_another_session_reuses_a_large_upload(cluster, reference):
    """This requires ids that do not depend on the order in which threads read the labels."""
    keys_sql = f"SELECT string_key, 'label-' || serial_number AS label FROM ({make_keys_sql(500_000, DOMAIN_SIZE)})"
    sql = QUERY_TEMPLATES["inner"].format(JOIN_CONDITIONS["string"]).removesuffix("ORDER BY 1")
    reference.execute(f"CREATE OR REPLACE TABLE keys AS {keys_sql}")
    uploaded_byte_counts = []
    for _ in range(2):
        with cluster.connect_client(threads=4) as client:
            client.execute(f"CREATE TABLE keys AS {keys_sql}")
            assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql), is_ordered=False)
            uploaded_byte_counts.append(get_last_query(client)["bytes_uploaded"])
    assert uploaded_byte_counts[0] > 1 << 20
    assert uploaded_byte_counts[1] < 20000


@pytest.mark.parametrize("select_list", ["detail_id, note", "count(DISTINCT note)"])
def test_opaque_column_with_over_a_million_values(client, reference, select_list):
    """Equal values can then get different ids, but only if the column is merely carried."""
    notes_sql = f"SELECT i AS detail_id, 'note-' || nullif(i % 1200000, 7) AS note FROM range({DETAIL_COUNT}) r(i)"
    for connection in (client, reference):
        connection.execute(f"CREATE OR REPLACE TABLE notes AS {notes_sql}")
    sql = f"SELECT {select_list} FROM wh.details JOIN notes USING (detail_id) WHERE amount % 400 IN (0, 399)"
    assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql), is_ordered=False)
