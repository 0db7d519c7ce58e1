"""V6, I1, I2: a slow view does not stop the maintenance of other tables' views, and its build ends when it is
dropped.
"""

import json
import signal
import time

import pytest

from harness.commands import bind_token, create_token, describe_table, run_in_background
from harness.polling import poll_until
from harness.processes import kill_processes, measure_cpu_seconds
from harness.tables import write_parquet


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "1GiB")
    cluster.create_table("notes", "SELECT i AS id, 'note' || i AS note FROM range(4000) t(i)")
    cluster.create_table("shipments", "SELECT i AS id, i % 10 AS depot FROM range(4000) t(i)")
    cluster.run_command(
        "materialized-view", "create", "by_depot", "--query", "SELECT depot, count(*) FROM shipments GROUP BY ALL"
    )
    yield cluster
    kill_processes(cluster.list_pids("worker") + cluster.list_pids("coordinator"))


def is_covered(cluster, name):
    (view,) = [
        view for view in json.loads(cluster.run_command("materialized-view", "list").stdout) if view["name"] == name
    ]
    return view["covered_row_count"] == view["table_row_count"]


def check_after_drop(cluster, repeat_count):
    """One user creates a view, interrupts the command and drops the view. Then another table gets a load."""
    writer = bind_token(cluster, create_token(cluster, "writer", "writer", "notes"))
    query = (
        ""
        f"SELECT levenshtein(repeat(note, {repeat_count}), repeat('x', 3 * {repeat_count})) AS distance, "
        "count(*) FROM notes GROUP BY ALL"
    )
    with run_in_background(writer, "materialized-view", "create", "distances", "--query", query) as process:
        time.sleep(2)
        process.send_signal(signal.SIGINT)
        process.wait(timeout=10)
    time.sleep(12)
    writer.run_command("materialized-view", "drop", "distances")
    cluster.run_command("load", "shipments", cluster.directory / "shipments.parquet")
    was_covered = poll_until(lambda: is_covered(cluster, "by_depot"), timeout_seconds=30)
    cpu_seconds = measure_cpu_seconds(cluster.list_pids("worker"), 3)
    assert was_covered
    assert cpu_seconds < 0.5, (
        f"30 s after the drop, the other table's view has was_covered={was_covered}, "
        f"and the worker uses cpu_seconds={cpu_seconds:.1f} in 3 s"
    )


def test_dropped_slow_view_stalls_no_other_view(small_cluster):
    check_after_drop(small_cluster, repeat_count=3000)


def test_dropped_fast_view_stalls_no_other_view_control(small_cluster):
    check_after_drop(small_cluster, repeat_count=3)


def test_running_slow_view_stalls_no_view_and_no_merge(small_cluster):
    """The slow view covers the table's first rows, so it shares its updates with the other view of the table."""
    cluster = small_cluster
    cluster.create_table("texts", "SELECT 0 AS id, 1 AS length")
    for name, key in {"slow": "levenshtein(repeat('a', length), repeat('b', length))", "fast": "id"}.items():
        query = f"SELECT {key} AS key, count(*) FROM texts GROUP BY ALL"
        cluster.run_command("materialized-view", "create", name, "--query", query)
    path = write_parquet(cluster.directory / "long_text.parquet", "SELECT 1 AS id, 1000000 AS length")
    for _ in range(10):
        cluster.run_command("load", "texts", path)
    cluster.run_command("load", "shipments", cluster.directory / "shipments.parquet")
    assert poll_until(lambda: is_covered(cluster, "by_depot"), timeout_seconds=30)
    assert poll_until(lambda: describe_table(cluster, "texts")["run_count"] < 8, timeout_seconds=90)
    assert poll_until(lambda: is_covered(cluster, "fast"), timeout_seconds=90)
    assert not is_covered(cluster, "slow")
