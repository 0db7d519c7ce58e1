"""A comparison of a local join key with another local column must not upload that column's values (PA2)."""

import pytest

from bugs.clients_support import RecordingProxy, connect_endpoint

PRIVATE_VALUE = "private-7f3a9c"
SETUP_SQL = f"""
    SET threads = 2; SET memory_limit = '2GB'; SET max_temp_directory_size = '1GB';
    CREATE TABLE routes AS SELECT 'c' || i AS code, 'c' || i % 2 AS hub, '{PRIVATE_VALUE}' AS memo FROM range(5) t(i)"""
JOIN = "FROM routes p JOIN wh.trips s ON p.code = s.code"
QUERIES = {
    "window": f"SELECT id, count(*) OVER (PARTITION BY {{}} = memo) {JOIN}",
    "distinct": f"SELECT {{}} = memo, count(*) FROM (SELECT DISTINCT p.*, weight {JOIN}) p GROUP BY ALL",
    "cte": f"WITH c AS MATERIALIZED (SELECT p.*, id {JOIN}) SELECT {{}} = memo, (SELECT max(id) FROM c) FROM c p",
}


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table("trips", "SELECT i AS id, 'c' || i % 9 AS code, i % 5 AS weight FROM range(100) t(i)")
    return RecordingProxy(small_cluster.state["endpoint"])


def check_value_is_private(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint).execute(SETUP_SQL)
    proxy.reset_counters()
    assert connection.execute(sql).fetchall()
    is_value_sent = PRIVATE_VALUE.encode() in proxy.uploaded_bytes
    assert not is_value_sent


@pytest.mark.xfail(reason="join_key_comparison_uploads_values", strict=True, raises=AssertionError)
@pytest.mark.parametrize("query_name", QUERIES)
def test_comparison_with_join_key(small_cluster, proxy, query_name):
    check_value_is_private(small_cluster, proxy, QUERIES[query_name].format("p.code"))


@pytest.mark.parametrize("query_name", QUERIES)
def test_comparison_with_other_column_control(small_cluster, proxy, query_name):
    check_value_is_private(small_cluster, proxy, QUERIES[query_name].format("p.hub"))


def test_comparison_in_select_list_control(small_cluster, proxy):
    check_value_is_private(small_cluster, proxy, f"SELECT id, p.code = memo {JOIN}")
