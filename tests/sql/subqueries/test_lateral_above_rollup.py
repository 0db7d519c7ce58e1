"""A lateral join or correlated subquery that runs on the client must not repeat rows above a ROLLUP (A1, A6, B3)."""

import pytest

from harness.cluster import connect_plain_duckdb

REPETITION_COUNT = 30
CONFIG = {"memory_limit": "1GB", "max_temp_directory_size": "1GB"}
LATERAL_SQL = """
    SELECT count(*) FROM {routes} JOIN (
        SELECT route_id % 9 AS route_id
        FROM (SELECT route_id, weight FROM '{plan}' GROUP BY {keys}), unnest(range(route_id % 3))
    ) USING (route_id)"""
SUBQUERY_SQL = """
    SELECT sum(rank) FROM {routes} JOIN (
        SELECT route_id % 9 AS route_id, (SELECT count(*) FROM range(100) WHERE range < groups.route_id) AS rank
        FROM (SELECT route_id, weight FROM '{plan}' GROUP BY {keys}) groups
    ) USING (route_id)"""
STATEMENTS = pytest.mark.parametrize("sql", [LATERAL_SQL, SUBQUERY_SQL], ids=["lateral", "subquery"])


@pytest.fixture(scope="module")
def paths(small_cluster, tmp_path_factory):
    plan_path = tmp_path_factory.mktemp("local") / "plan.parquet"
    connect_plain_duckdb(threads=1, **CONFIG).execute(
        f"COPY (SELECT range % 1000 AS route_id, hash(range) % 100000 AS weight FROM range(400000)) TO '{plan_path}'"
    )
    return small_cluster.create_table("routes", "SELECT range AS route_id FROM range(9)"), plan_path


def check_results(cluster, paths, sql, keys, thread_count):
    routes_path, plan_path = paths
    local_sql = sql.format(routes=f"'{routes_path}'", plan=plan_path, keys=keys)
    expected_rows = connect_plain_duckdb(threads=1, **CONFIG).execute(local_sql).fetchall()
    with cluster.connect_client(threads=thread_count, **CONFIG) as connection:
        connection.execute("SET splitplan_file_cache_bytes = 0")
        for _ in range(REPETITION_COUNT):
            rows = connection.execute(sql.format(routes="wh.routes", plan=plan_path, keys=keys)).fetchall()
            assert rows == expected_rows


@STATEMENTS
def test_rollup_with_four_threads(small_cluster, paths, sql):
    check_results(small_cluster, paths, sql, "ROLLUP (1, 2)", thread_count=4)


@STATEMENTS
def test_rollup_with_one_thread_control(small_cluster, paths, sql):
    check_results(small_cluster, paths, sql, "ROLLUP (1, 2)", thread_count=1)


@STATEMENTS
def test_plain_grouping_with_four_threads_control(small_cluster, paths, sql):
    check_results(small_cluster, paths, sql, "1, 2", thread_count=4)
