"""A view that the release c996b9a built must not change an answer after the upgrade."""

import pytest

from harness.cluster import connect_plain_duckdb, create_cluster
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.old_release import start_old_cluster
from harness.releases import get_old_binary_path

ROWS = (
    "SELECT i % 5 AS route, nullif(i % 7, 3) AS planned, nullif(i % 5, 2) AS actual, (i % 9) || 'e-3' AS weight "
    "FROM range(200000) r(i)"
)
QUERIES = {
    "equal_or_null": "SELECT route, count(*) FROM {} "
    "WHERE NOT (planned = actual OR (planned IS NULL AND actual IS NULL)) GROUP BY ALL",
    "tiny_number": "SELECT route, sum(weight::DECIMAL(9, 1)) FROM {} GROUP BY ALL",
    "inequality": "SELECT route, count(*) FROM {} WHERE planned < actual GROUP BY ALL",
}


@pytest.fixture(scope="module")
def upgraded_cluster(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("warehouse"))

    def run_old_command(*arguments):
        run_binary(get_old_binary_path("c996b9a"), cluster.environment, *arguments)

    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, commit="c996b9a")
        path = cluster.directory / "shipments.parquet"
        connect_plain_duckdb().execute(f"COPY ({ROWS}) TO '{path}'")
        run_old_command("load", "shipments", path, "--create")
        for name, query in QUERIES.items():
            run_old_command("materialized-view", "create", name, "--query", query.format("shipments"))
        run_old_command("cluster", "down", "--data-dir", cluster.data_directory)
        cluster.start_processes()
        yield cluster
    finally:
        cluster.stop_processes()


def assert_view_keeps_answer(cluster, name):
    query = QUERIES[name].format("wh.shipments")
    with cluster.connect() as connection:
        connection.execute("SET splitplan_result_cache = false")
        rows = sorted(connection.execute(query).fetchall())
        connection.execute("SET splitplan_use_materialized_views = false")
        assert rows == sorted(connection.execute(query).fetchall())


@pytest.mark.parametrize("name", ["equal_or_null", "tiny_number"])
def test_old_view_with_corrected_expression(upgraded_cluster, name):
    assert_view_keeps_answer(upgraded_cluster, name)


def test_old_view_control(upgraded_cluster):
    assert_view_keeps_answer(upgraded_cluster, "inequality")
