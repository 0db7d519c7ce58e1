"""A local column that a statement only counts, only outputs or never reads must not be uploaded as values (PA1)."""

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


@pytest.mark.xfail(reason="union_uploads_unused_values", strict=True, raises=AssertionError)
@pytest.mark.parametrize("query_name", QUERIES)
def test_values_are_private(trips_cluster, query_name):
    check_values_are_private(trips_cluster, QUERIES[query_name])


@pytest.mark.parametrize("query_name", CONTROL_QUERIES)
def test_values_are_private_control(trips_cluster, query_name):
    check_values_are_private(trips_cluster, CONTROL_QUERIES[query_name])
