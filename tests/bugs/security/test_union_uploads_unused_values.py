"""A local column that a statement only counts, only outputs or never reads must not be uploaded as values (PA1)."""

import itertools

import pytest

from bugs.clients_support import connect_endpoint
from harness.proxy import CountingProxy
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


@pytest.mark.xfail(reason="union_uploads_unused_values", strict=True, raises=AssertionError)
def test_unread_window_call_is_private(trips_cluster):
    sql = """
        WITH t AS MATERIALIZED (
            SELECT s.weight, max(p.memo || s.memo) OVER (PARTITION BY s.weight)
            FROM wh.trips s JOIN drafts p USING (route_id))
        SELECT sum(weight) FROM t"""
    check_values_are_private(trips_cluster, sql)
