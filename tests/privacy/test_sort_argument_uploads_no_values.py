"""A local column that is only sorted by, pivoted on or selected by lag must not be uploaded as values (PA1)."""

import re

import pytest

from harness.proxy import CountingProxy
from harness.queries import connect_endpoint
from harness.recorded_traffic import decode_traffic

SETUP_SQL = """
    SET threads = 2; SET memory_limit = '2GB'; SET max_temp_directory_size = '1GB';
    CREATE TABLE plan AS SELECT i AS route_id, 'private-' || i AS manager FROM range({}) t(i)"""
JOIN = "FROM wh.trips JOIN plan USING (route_id)"
PIVOT_SQL = f"PIVOT (SELECT manager, weight {JOIN}) ON manager USING sum(weight)"
QUERIES = {
    "ordered_list": f"SELECT weight, list(id ORDER BY manager) {JOIN} GROUP BY weight",
    "ordered_first": f"SELECT weight, first(id ORDER BY id // 10, manager) {JOIN} GROUP BY weight",
    "first_by_local_key": f"SELECT weight, first(id ORDER BY manager DESC) {JOIN} GROUP BY weight",
    "window_argument_order": f"SELECT list(id ORDER BY manager) OVER (PARTITION BY weight) {JOIN}",
    "arg_min": f"SELECT weight, arg_min(id, manager) {JOIN} GROUP BY weight",
    "lag_with_default": f"SELECT id, lag(manager, 1, 'none') OVER (ORDER BY id) {JOIN}",
    "wide_pivot": PIVOT_SQL,
}
OPEN_BUG = pytest.mark.xfail(reason="sort_argument_uploads_values", strict=True)


@pytest.fixture(scope="module")
def trips_cluster(small_cluster):
    small_cluster.create_table("trips", "SELECT i AS id, i % 30 AS route_id, i % 5 AS weight FROM range(300) t(i)")
    return small_cluster


def check_values_are_private(cluster, sql, route_count=30):
    with CountingProxy(cluster.state["endpoint"], record_uploads=True) as proxy:
        connection = connect_endpoint(cluster, proxy.endpoint).execute(SETUP_SQL.format(route_count))
        assert connection.execute(sql).fetchall()
        assert len(decode_traffic(proxy).find_text(r"private-\d+")) == 0


@pytest.mark.parametrize(
    "query_name",
    [pytest.param(name, marks=OPEN_BUG if name in ("ordered_first", "wide_pivot") else ()) for name in QUERIES],
)
def test_values_are_private(trips_cluster, query_name):
    check_values_are_private(trips_cluster, QUERIES[query_name])


def test_window_order_control(trips_cluster):
    check_values_are_private(trips_cluster, f"SELECT first_value(id) OVER (ORDER BY manager, id) {JOIN}")


def test_lag_without_default_control(trips_cluster):
    check_values_are_private(trips_cluster, f"SELECT id, lag(manager) OVER (ORDER BY id) {JOIN}")


def test_narrow_pivot_control(trips_cluster):
    check_values_are_private(trips_cluster, PIVOT_SQL, route_count=10)


LOCAL_VALUES = [
    "chr(97 + (i * 7 % 26)::INTEGER) || i",
    "(if(i % 2 = 0, 'a', 'B') || i) COLLATE NOCASE",
    "(i * 7 % 29 - 9)::SMALLINT",
    "(i * 7 % 29 - 9)::HUGEINT",
    "(i * 7 % 29 - 9)::DECIMAL(9, 2)",
    "(i * 7 % 29 - 9) / 3",
    "DATE '2026-01-01' - (i * 7 % 29)::INTEGER",
    "unhex(md5(i::VARCHAR))",
    "md5(i::VARCHAR)::UUID",
    "[i % 3, i]",
]
# Each order is total, or its ties have equal results.
CALLS = [
    "list(id ORDER BY v DESC NULLS FIRST, id)",
    "string_agg(id::VARCHAR, ',' ORDER BY v, id DESC) FILTER (WHERE id % 3 > 0)",
    "list(DISTINCT v ORDER BY v)",
    "arg_min(route_id, v)",
    "arg_max(route_id::SMALLINT, v)",
    "arg_max(route_id::DECIMAL(18, 3), v)",
    "arg_min_null([route_id], v)",
    "max_by(w, v)",
    "arg_min(v, v)",
    "arg_max(route_id, v, 3)",
    "first(route_id ORDER BY v DESC NULLS LAST)",
    "last(w ORDER BY v NULLS FIRST)",
]
WINDOW_CALLS = [
    "lag(v, 2, w) OVER (ORDER BY id)",
    "lead(v, 100, {constant}) OVER (PARTITION BY weight ORDER BY id)",
    "lag(v, 1, {constant} IGNORE NULLS) OVER (ORDER BY id)",
    "lag(v, weight::INTEGER, NULL) OVER (ORDER BY v, id) = w",
    "arg_max(route_id, v) OVER (ORDER BY id ROWS 3 PRECEDING)",
    "list(id ORDER BY v, id) OVER (ORDER BY id ROWS 3 PRECEDING)",
    "first_value(id ORDER BY v DESC, id) OVER (ORDER BY id ROWS 3 PRECEDING)",
]


@pytest.mark.parametrize("value", LOCAL_VALUES)
def test_ranks_and_ids_give_the_results_of_values(trips_cluster, value):
    setup_sql = f"""CREATE TABLE plan AS SELECT i AS route_id, if(i = 4, NULL, {value}) AS v,
                    lag(v, 3) OVER (ORDER BY i) AS w FROM range(28) t(i)"""
    client, oracle = trips_cluster.connect().execute(setup_sql), trips_cluster.connect_oracle().execute(setup_sql)
    join = "FROM wh.trips LEFT JOIN plan USING (route_id)"
    constant = re.sub(r"\bi\b", "5", value)
    queries = [f"SELECT weight, {call} {join} GROUP BY ROLLUP (weight) ORDER BY weight" for call in CALLS]
    queries += [f"SELECT id, {call.format(constant=constant)} {join} ORDER BY id" for call in WINDOW_CALLS]
    for sql in queries:
        assert client.execute(sql).fetchall() == oracle.execute(sql).fetchall(), sql
        assert client.description == oracle.description, sql
