"""A top-rows view that the release c996b9a built must give the table's values (V1)."""

import pytest

from harness.cluster import connect_plain_duckdb, create_cluster
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.old_release import start_old_cluster
from harness.releases import get_old_binary_path

ROWS = """SELECT i AS id, i % 5 AS route, if(i % 2 = 0, '-0.0'::DOUBLE, 1) AS margin, {'kg': i} AS cargo
          FROM range(5000) r(i)"""
QUERY = "SELECT id, margin, cargo FROM {} QUALIFY row_number() OVER (PARTITION BY route ORDER BY margin, id) <= 2"


@pytest.fixture(scope="module")
def upgraded_cluster(tmp_path_factory):
    """Has the tables old_rows and new_rows, whose views the earlier and the current release built."""
    cluster = create_cluster(tmp_path_factory.mktemp("warehouse"))

    def run_old_command(*arguments):
        run_binary(get_old_binary_path("c996b9a"), cluster.environment, *arguments)

    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, commit="c996b9a")
        path = cluster.directory / "rows.parquet"
        connect_plain_duckdb().execute(f"COPY ({ROWS}) TO '{path}'")
        for table_name in ("old_rows", "new_rows"):
            run_old_command("load", table_name, path, "--create")
        run_old_command("materialized-view", "create", "old_view", "--query", QUERY.format("old_rows"))
        run_old_command("cluster", "down", "--data-dir", cluster.data_directory)
        cluster.start_processes()
        cluster.run_command("materialized-view", "create", "new_view", "--query", QUERY.format("new_rows"))
        yield cluster
    finally:
        cluster.stop_processes()


def assert_view_keeps_values(cluster, table_name):
    query = QUERY.format(f"wh.{table_name}")
    with cluster.connect() as connection:
        connection.execute("SET splitplan_result_cache = false")
        rows = sorted(connection.execute(query).fetchall())
        connection.execute("SET splitplan_use_materialized_views = false")
        assert repr(rows) == repr(sorted(connection.execute(query).fetchall()))


def test_view_of_earlier_release(upgraded_cluster):
    assert_view_keeps_values(upgraded_cluster, "old_rows")


def test_control_view_of_current_release(upgraded_cluster):
    assert_view_keeps_values(upgraded_cluster, "new_rows")
