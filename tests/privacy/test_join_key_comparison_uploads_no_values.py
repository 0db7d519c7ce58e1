"""A comparison of a local join key with another local column must not upload that column's values (PA2)."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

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
    rows = connection.execute(sql).fetchall()
    assert rows
    assert sorted(rows, key=repr) == sorted(
        cluster.connect_oracle().execute(SETUP_SQL).execute(sql).fetchall(), key=repr
    )
    is_value_sent = PRIVATE_VALUE.encode() in proxy.uploaded_bytes
    assert not is_value_sent


@pytest.mark.parametrize("query_name", QUERIES)
def test_comparison_with_join_key(small_cluster, proxy, query_name):
    check_value_is_private(small_cluster, proxy, QUERIES[query_name].format("p.code"))


@pytest.mark.parametrize("query_name", QUERIES)
def test_comparison_with_other_column_control(small_cluster, proxy, query_name):
    check_value_is_private(small_cluster, proxy, QUERIES[query_name].format("p.hub"))


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id, count(*) OVER (PARTITION BY p.code < memo) {JOIN}",
        f"SELECT id, count(*) OVER (PARTITION BY memo IN (p.code, hub)) {JOIN}",
        f"SELECT id, count(*) OVER (PARTITION BY memo BETWEEN hub AND p.code) {JOIN}",
        f"SELECT id, count(*) OVER (PARTITION BY coalesce(memo, p.code) = 'c1') {JOIN}",
        f"SELECT id, coalesce(memo, p.code) {JOIN}",
        f"SELECT id, ifnull(p.code, memo) IS NULL {JOIN}",
        f"SELECT id, if(weight > 2, p.code = memo, NULL) {JOIN}",
        f"SELECT hub || s.code, count(*) OVER (PARTITION BY hub = memo) {JOIN}",
        f"SELECT p.code = memo, count(*) {JOIN} GROUP BY GROUPING SETS ((p.code, memo), ())",
        f"SELECT code = memo FROM (SELECT p.* {JOIN} UNION SELECT p.* {JOIN} WHERE weight = 1)",
        f"SELECT id {JOIN} ORDER BY p.code = memo, id LIMIT 3",
        "SELECT id, memo FROM routes p LEFT JOIN wh.trips s ON p.code = s.code AND p.code <> memo",
        "SELECT id, count(*) OVER (PARTITION BY p.code = memo) FROM routes p RIGHT JOIN wh.trips s ON p.code = s.code",
        "SELECT id, coalesce(memo, p.code) FROM routes p FULL JOIN wh.trips s ON p.code = s.code",
    ],
)
def test_other_uses_of_a_column_beside_a_value(small_cluster, proxy, sql):
    check_value_is_private(small_cluster, proxy, sql)


@pytest.mark.parametrize("query_name", QUERIES)
def test_comparison_with_join_key_under_keys_only(small_cluster, proxy, query_name):
    sql = f"SET splitplan_upload_policy = 'keys_only'; {QUERIES[query_name].format('p.code')}"
    assert connect_endpoint(small_cluster, proxy.endpoint).execute(SETUP_SQL).execute(sql).fetchall()


def test_comparison_in_select_list_control(small_cluster, proxy):
    check_value_is_private(small_cluster, proxy, f"SELECT id, p.code = memo {JOIN}")
