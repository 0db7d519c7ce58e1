"""A join with an OR or a further predicate joins one part of its build side at a time (docs/workers.md, "Memory")."""

import pytest

from harness.cluster import manage_clusters

ROW_COUNT = 500_000
JOINS = {
    "disjunction": ("JOIN wh.events b ON a.id = b.parent_id OR a.parent_id = b.id", 2 * (ROW_COUNT - 1)),
    "full_disjunction": ("FULL JOIN wh.events b ON a.id = b.parent_id * 2 OR a.id = -b.id", ROW_COUNT * 3 // 2),
    "range_and_predicate": (
        "LEFT JOIN wh.events b ON a.id BETWEEN b.id AND b.id + 1 AND a.digest || b.digest <> ''",
        2 * ROW_COUNT - 1,
    ),
}


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 1, "--worker-threads", 1, "--worker-memory", "256MiB")
        rows = f"SELECT i AS id, i - 1 AS parent_id, md5(i::VARCHAR) AS digest FROM range({ROW_COUNT}) t(i)"
        cluster.create_table("events", rows)
        yield cluster


def check_join(cluster, join, expected_row_count):
    connection = cluster.connect().execute("SET splitplan_statement_timeout_seconds = 120")
    query = f"SELECT count(*), max(a.digest || b.digest) FROM wh.events a {join}"
    assert connection.execute(query).fetchone()[0] == expected_row_count


@pytest.mark.parametrize("join_name", JOINS)
def test_join_exceeds_task_memory(warehouse, join_name):
    check_join(warehouse, *JOINS[join_name])


@pytest.mark.parametrize("join_name", JOINS)
def test_join_fits_in_memory_control(warehouse, start_cluster, join_name):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
    cluster.run_command("load", "events", warehouse.directory / "events.parquet", "--create")
    check_join(cluster, *JOINS[join_name])


def test_equality_and_predicate_control(warehouse):
    check_join(warehouse, "LEFT JOIN wh.events b ON a.id = b.parent_id AND a.digest || b.digest <> ''", ROW_COUNT)
