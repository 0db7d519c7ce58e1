"""A view that the release c996b9a built must not change an answer, also if its filter casts a string literal (V1)."""

import pytest

from harness.cluster import connect_plain_duckdb, create_cluster
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.old_release import start_old_cluster
from harness.releases import get_old_binary_path

ROWS = "SELECT i % 5 AS route, (i % 7)::DECIMAL(9, 1) AS rate FROM range(20000) r(i)"
QUERY = "SELECT route, count(*) FROM {} WHERE rate = '{}' GROUP BY ALL"
LITERALS = {"exponent": "5e-3", "integer": "1"}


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
        for name, literal in LITERALS.items():
            run_old_command("materialized-view", "create", name, "--query", QUERY.format("shipments", literal))
        run_old_command("cluster", "down", "--data-dir", cluster.data_directory)
        cluster.start_processes()
        yield cluster
    finally:
        cluster.stop_processes()


def assert_view_keeps_answer(cluster, name):
    query = QUERY.format("wh.shipments", LITERALS[name])
    with cluster.connect() as connection:
        connection.execute("SET splitplan_result_cache = false")
        rows = sorted(connection.execute(query).fetchall())
        connection.execute("SET splitplan_use_materialized_views = false")
        assert rows == sorted(connection.execute(query).fetchall())


def test_literal_with_exponent(upgraded_cluster):
    assert_view_keeps_answer(upgraded_cluster, "exponent")


def test_literal_without_exponent_control(upgraded_cluster):
    assert_view_keeps_answer(upgraded_cluster, "integer")


def test_view_without_exponent_stays_in_use(upgraded_cluster):
    with upgraded_cluster.connect() as connection:
        connection.execute(QUERY.format("wh.shipments", LITERALS["integer"])).fetchall()
        assert "integer" in connection.execute("FROM splitplan_last_query()").fetchone()
