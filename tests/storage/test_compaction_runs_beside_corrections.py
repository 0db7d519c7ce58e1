"""S8, L16: compaction makes progress while single rows are corrected."""

import contextlib
import threading
import time

from harness.commands import describe_table
from harness.polling import poll_until
from harness.tables import write_parquet

LOAD_COUNT = 11
ROWS_PER_LOAD = 700_000
CORRECTION_INTERVAL_SECONDS = 1
TIMEOUT_SECONDS = 75
MEASURES = ", ".join(f"(i // 5000 + {index}) % 7 AS measure_{index}" for index in range(24))


@contextlib.contextmanager
def correct_rows(cluster, table):
    """Deletes one row of the partition day=0 per interval. Yields the exit codes."""
    stop_event = threading.Event()
    exit_codes = []

    def run_corrections():
        while not stop_event.wait(CORRECTION_INTERVAL_SECONDS):
            predicate = f"day = 0 AND id = {1 + len(exit_codes)}"
            exit_codes.append(cluster.run_command("load", table, "--replace-where", predicate, check=False).returncode)

    thread = threading.Thread(target=run_corrections)
    thread.start()
    try:
        yield exit_codes
    finally:
        stop_event.set()
        thread.join()


def count_runs(cluster):
    return [partition["run_count"] for partition in describe_table(cluster, "shipments")["partitions"]]


def check_compaction(start_cluster, tmp_path, corrected_table):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")
    # One row in a thousand belongs to day=1, which is never corrected.
    rows = (
        f"SELECT i AS id, (i % 1000 = 0)::INTEGER AS day, i % 50 AS route, {MEASURES} FROM range({ROWS_PER_LOAD}) t(i)"
    )
    path = write_parquet(tmp_path / "batch.parquet", rows)
    for table in ("shipments", "returns"):
        cluster.run_command(
            "load", table, path, "--create", "--partition-by", "day", "--cluster-by", "route", "--threads", 2
        )
    with correct_rows(cluster, corrected_table) as exit_codes:
        for _ in range(LOAD_COUNT - 1):
            cluster.run_command("load", "shipments", path, "--threads", 2)
        start_time = time.monotonic()
        is_compacted = poll_until(lambda: max(count_runs(cluster)) < LOAD_COUNT, TIMEOUT_SECONDS)
        run_counts = count_runs(cluster)
        print(f"seconds={time.monotonic() - start_time:.0f} run_counts={run_counts} correction_count={len(exit_codes)}")
    assert set(exit_codes) == {0}
    assert is_compacted, f"run_counts={run_counts} after {TIMEOUT_SECONDS} s"


def test_compaction_beside_corrections(start_cluster, tmp_path):
    check_compaction(start_cluster, tmp_path, corrected_table="shipments")


def test_compaction_beside_corrections_of_another_table_control(start_cluster, tmp_path):
    check_compaction(start_cluster, tmp_path, corrected_table="returns")
