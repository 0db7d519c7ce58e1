"""Recording a query in the history needs little coordinator memory, and reports no intact object as corrupt."""

from pathlib import Path

import pytest

from harness.processes import get_peak_memory_mib

MAX_GROWTH_MIB = 512  # The limit for planning one query.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")


def run_and_record_query(cluster, query):
    connection = cluster.connect()
    connection.sql(query).fetchall()
    assert connection.sql("SELECT count(*) FROM splitplan_query_history()").fetchall() == [(1,)]


def check_coordinator_memory(cluster, predicate, prefix="i"):
    rows = f"SELECT i AS id, {prefix} || repeat('x', 300000) AS body FROM range(2048) t(i)"
    cluster.create_table("documents", rows, "--memory-limit", "2GB", "--threads", 2)
    (pid,) = cluster.list_pids("coordinator")
    Path(f"/proc/{pid}/clear_refs").write_text("5")  # Resets the peak, which the commit's verification has raised.
    initial_mib = get_peak_memory_mib(pid)
    run_and_record_query(cluster, f"SELECT count(*) FROM wh.documents WHERE id < 0 AND {predicate}")  # Scans no row.
    assert get_peak_memory_mib(pid) - initial_mib <= MAX_GROWTH_MIB


def check_log(cluster, column_type):
    cluster.create_table(
        "events", f"SELECT i AS id, ('[' || i % 2 || ']')::{column_type} AS body FROM range(1000) t(i)"
    )
    run_and_record_query(cluster, "SELECT count(*) FROM wh.events WHERE body = '[1]'")
    assert "CORRUPT_OBJECT" not in (cluster.data_directory / "logs/coordinator-0.log").read_text()


def test_equality_on_wide_column_needs_little_memory(cluster):
    check_coordinator_memory(cluster, "body = 'a'")


def test_equality_on_repeated_wide_values_needs_little_memory(cluster):
    check_coordinator_memory(cluster, "body = 'a'", prefix="(i % 2)")


def test_range_on_wide_column_control(cluster):
    check_coordinator_memory(cluster, "body > 'a'")


def test_json_column_is_not_reported_as_corrupt(cluster):
    check_log(cluster, "JSON")


def test_varchar_column_control(cluster):
    check_log(cluster, "VARCHAR")
