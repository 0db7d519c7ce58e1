"""I1: one `mode` query must not take a worker past its memory limit."""

import contextlib

import duckdb
import pytest

from harness.processes import MIB, monitor_resident_memory

LIMIT_BYTES = 512 * MIB
LIMITS = "SET threads = 2; SET memory_limit = '2GB'; SET max_temp_directory_size = '1GB'"


@pytest.mark.parametrize("row_count", [5_333_333, pytest.param(1_000_000, id="control")])
def test_mode_of_distinct_values(start_cluster, row_count):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("numbers", "SELECT range AS id FROM range(16000000)")
    connection = cluster.connect().execute(LIMITS).execute("SET splitplan_result_cache = false")
    with monitor_resident_memory(cluster.list_pids("worker"), kill_bytes=3 * LIMIT_BYTES) as peak_bytes:
        for _ in range(2):
            with contextlib.suppress(duckdb.Error):  # LIMIT_EXCEEDED is acceptable.
                connection.execute(f"SELECT mode(sqrt(id)) FROM wh.numbers WHERE id < {row_count}").fetchall()
    print(f"peak_mib={max(peak_bytes.values()) // MIB}")
    assert max(peak_bytes.values()) <= LIMIT_BYTES
