"""A local column that a statement only counts, only outputs or never reads must not be uploaded as values (PA1)."""

import itertools

import pytest

from harness.proxy import CountingProxy
from harness.queries import connect_endpoint
from harness.recorded_traffic import decode_traffic

SETUP_SQL = """
    SET threads = 2; SET memory_limit = '2GB'; SET max_temp_directory_size = '1GB';
    CREATE TABLE drafts AS SELECT 'private-' || i AS memo, i AS route_id, i AS weight FROM range(30) t(i)"""
UNION = "FROM drafts UNION ALL BY NAME FROM wh.trips"
TOTALS = "SELECT 'all', sum(weight) FROM wh.trips UNION ALL SELECT 'heavy', sum(weight) FROM wh.trips WHERE weight > 2"
DETAILS = "SELECT p.memo, sum(s.weight) FROM wh.trips s JOIN drafts p USING (route_id) GROUP BY ALL"
QUERIES = {
    "count_of_union": f"SELECT count(*) FROM ({UNION})",
    "shared_cte": f"WITH t AS ({UNION}) SELECT sum(weight) FROM t WHERE weight > (SELECT avg(weight) FROM t)",
    "totals_first": f"{TOTALS} UNION ALL {DETAILS}",
}
CONTROL_QUERIES = {
    "sum_of_union": f"SELECT count(*), sum(weight) FROM ({UNION})",
    "cte_with_one_reader": f"WITH t AS ({UNION}) SELECT sum(weight) FROM t WHERE weight > 2",
    "totals_last": f"{DETAILS} UNION ALL {TOTALS}",
}


@pytest.fixture(scope="module")
def trips_cluster(small_cluster):
    small_cluster.create_table("trips", "SELECT 'm' AS memo, i % 30 AS route_id, i % 5 AS weight FROM range(300) t(i)")
    return small_cluster


def check_values_are_private(cluster, sql):
    with CountingProxy(cluster.state["endpoint"], record_uploads=True) as proxy:
        assert connect_endpoint(cluster, proxy.endpoint).execute(SETUP_SQL).execute(sql).fetchall()
        assert len(decode_traffic(proxy).find_text(r"private-\d+")) == 0


@pytest.mark.parametrize("query_name", QUERIES)
def test_values_are_private(trips_cluster, query_name):
    check_values_are_private(trips_cluster, QUERIES[query_name])


@pytest.mark.parametrize("query_name", CONTROL_QUERIES)
def test_values_are_private_control(trips_cluster, query_name):
    check_values_are_private(trips_cluster, CONTROL_QUERIES[query_name])


NEIGHBOURING_QUERIES = [
    f"SELECT count(*) FROM (FROM wh.trips UNION ALL BY NAME FROM drafts UNION ALL BY NAME ({UNION}))",
    f"SELECT count(*) FROM (FROM ({UNION}) LIMIT 310)",
    f"SELECT count(*) FROM ({UNION}), (FROM wh.trips LIMIT 2)",
    f"WITH t AS MATERIALIZED ({UNION}) SELECT count(*) FROM t",
    f"WITH t AS MATERIALIZED ({UNION}), u AS MATERIALIZED (FROM t) SELECT sum(weight), count(route_id) FROM u",
    f"WITH t AS ({UNION}) SELECT count(*) FROM t a WHERE EXISTS (FROM t b WHERE b.route_id = a.weight + 27)",
    """WITH t AS MATERIALIZED (
           SELECT s.weight, p.memo || s.memo AS label FROM wh.trips s JOIN drafts p USING (route_id))
       SELECT sum(weight) FROM t""",
    f"SELECT 'none', 0 FROM wh.trips WHERE weight = 4 UNION ALL ({TOTALS}) UNION ALL {DETAILS} ORDER BY 2, 1 LIMIT 500",
]
READING_QUERIES = [
    f"WITH t AS ({UNION}) SELECT max(memo) FROM t WHERE weight > (SELECT avg(weight) FROM t)",
    f"WITH t AS MATERIALIZED (SELECT DISTINCT * FROM ({UNION})) SELECT count(*) FROM t",
    f"WITH t AS MATERIALIZED ({UNION} ORDER BY memo DESC LIMIT 7) SELECT sum(weight) FROM t",
    f"WITH t AS MATERIALIZED ({UNION}) SELECT count(*) FROM (FROM t EXCEPT FROM wh.trips)",
    f"WITH t AS MATERIALIZED ({UNION}) SELECT count(*) FROM (FROM t UNION FROM t)",
    f"SELECT count(*) FROM ({UNION}) WHERE memo LIKE '%1%' OR weight = 2",
    f"SELECT label, count(*) FROM ({TOTALS} UNION ALL {TOTALS} UNION ALL {DETAILS}) t(label) GROUP BY label",
    f"{TOTALS} UNION ALL SELECT 'private-3', count(*) FROM wh.trips UNION {DETAILS}",
    f"{TOTALS} UNION ALL SELECT max(memo), 1 FROM wh.trips UNION ALL {DETAILS}",
]


@pytest.mark.parametrize("sql", NEIGHBOURING_QUERIES, ids=itertools.count())
def test_neighbouring_values_are_private(trips_cluster, sql):
    check_values_are_private(trips_cluster, sql)


@pytest.mark.parametrize("sql", [*QUERIES.values(), *NEIGHBOURING_QUERIES, *READING_QUERIES], ids=itertools.count())
def test_result_equals_duckdb(trips_cluster, sql):
    rows, expected_rows = (
        sorted(connection.execute(SETUP_SQL).execute(sql).fetchall())
        for connection in (trips_cluster.connect(), trips_cluster.connect_oracle())
    )
    assert rows == expected_rows


def test_unread_window_call_is_private(trips_cluster):
    sql = """
        WITH t AS MATERIALIZED (
            SELECT s.weight, max(p.memo || s.memo) OVER (PARTITION BY s.weight)
            FROM wh.trips s JOIN drafts p USING (route_id))
        SELECT sum(weight) FROM t"""
    check_values_are_private(trips_cluster, sql)


JOIN = "FROM wh.trips s JOIN drafts p USING (route_id)"
UNREAD_TEXT = "p.memo || s.memo"
# The readers use the columns `a` and `b`.
DEFINITIONS_WITH_UNREAD_CALLS = [
    f"SELECT s.weight AS a, max({UNREAD_TEXT}), sum(route_id) AS b {JOIN} GROUP BY a",
    f"SELECT s.weight AS a, 1 AS b, list({UNREAD_TEXT} ORDER BY {UNREAD_TEXT}) {JOIN} GROUP BY a",
    f"SELECT 1 AS a, 2 AS b, max({UNREAD_TEXT}) {JOIN}",
    f"SELECT 1 AS a, 2 AS b, max({UNREAD_TEXT}) {JOIN} WHERE s.weight + p.weight = 999",
    f"SELECT min({UNREAD_TEXT}), count(*) AS a, avg(route_id), sum(route_id) AS b {JOIN}",
    f"SELECT s.weight AS a, max({UNREAD_TEXT}), min(route_id) AS b {JOIN} GROUP BY a HAVING sum(route_id) > 850",
    f"SELECT s.weight AS a, max({UNREAD_TEXT}), grouping(s.weight) AS b {JOIN} GROUP BY ROLLUP (s.weight)",
    f"SELECT 1 AS a, 2 AS b, max({UNREAD_TEXT}) {JOIN} GROUP BY GROUPING SETS ((), ())",
    f"""SELECT s.weight AS a, max(max({UNREAD_TEXT})) OVER (), sum(sum(route_id)) OVER (ORDER BY a) AS b
        {JOIN} GROUP BY a""",
    f"""SELECT s.weight AS a, rank() OVER (ORDER BY {UNREAD_TEXT}), sum(route_id) OVER (PARTITION BY s.weight) AS b
        {JOIN}""",
    f"SELECT s.weight AS a, route_id AS b, count(*) OVER (PARTITION BY {UNREAD_TEXT}) {JOIN}",
    f"""SELECT s.weight AS a, route_id AS b, max({UNREAD_TEXT}) OVER () {JOIN}
        QUALIFY rank() OVER (PARTITION BY s.weight ORDER BY route_id) = 1""",
    f"SELECT s.weight AS a, max({UNREAD_TEXT}), sum(route_id) AS b {JOIN} GROUP BY a ORDER BY b DESC LIMIT 3",
    f"SELECT s.weight AS a, max({UNREAD_TEXT}), sum(route_id) AS b {JOIN} GROUP BY a UNION ALL SELECT 7, 'x', 8",
]


@pytest.mark.parametrize("definition", DEFINITIONS_WITH_UNREAD_CALLS, ids=range(len(DEFINITIONS_WITH_UNREAD_CALLS)))
def test_unread_calls_are_private_and_change_no_result(trips_cluster, definition):
    sql = f"WITH t AS MATERIALIZED ({definition}) SELECT a, b FROM t WHERE b >= (SELECT min(b) FROM t) ORDER BY a, b"
    check_values_are_private(trips_cluster, sql)
    expected_rows = trips_cluster.connect_oracle().execute(SETUP_SQL).execute(sql).fetchall()
    assert trips_cluster.connect().execute(SETUP_SQL).execute(sql).fetchall() == expected_rows


@pytest.mark.xfail(reason="union_uploads_unused_values", strict=True, raises=AssertionError)
@pytest.mark.parametrize("expression", ["(SELECT max(weight) FROM wh.trips)", "unnest([1, 2])"])
def test_unread_call_below_join_or_unnest_is_private(trips_cluster, expression):
    definition = f"SELECT {expression} AS a, max({UNREAD_TEXT}), count(*) AS b {JOIN} GROUP BY s.weight"
    check_values_are_private(trips_cluster, f"WITH t AS MATERIALIZED ({definition}) SELECT a, b FROM t")
