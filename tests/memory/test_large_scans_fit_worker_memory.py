"""I1: concurrent scans of large row groups must not take a worker past its memory limit."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.processes import MIB, monitor_resident_memory

LIMIT_BYTES = 512 * MIB
TABLE_COUNT = 9


def scan_table(connection, table_index):
    with contextlib.suppress(duckdb.Error):
        connection.execute(f"SELECT max(reverse(note)) FROM wh.notes_{table_index}").fetchall()


@pytest.mark.xfail(reason="large_scans_exceed_worker_memory", strict=False, raises=AssertionError)
def test_concurrent_scans_of_large_row_groups(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "512MiB")
    for index in range(TABLE_COUNT):
        rows = f"SELECT repeat(md5((i + {index} * 1e6)::VARCHAR), 32) AS note FROM range(120000) t(i)"
        cluster.create_table(f"notes_{index}", rows)
    connections = [cluster.connect() for _ in range(TABLE_COUNT)]
    (worker_pid,) = cluster.list_pids("worker")
    with (
        monitor_resident_memory([worker_pid], kill_bytes=6 * LIMIT_BYTES) as peak_bytes,
        ThreadPoolExecutor(TABLE_COUNT) as executor,
    ):
        list(executor.map(scan_table, connections, range(TABLE_COUNT)))
    assert peak_bytes[worker_pid] <= LIMIT_BYTES, f"peak_mib={peak_bytes[worker_pid] // MIB}, limit_mib=512"
