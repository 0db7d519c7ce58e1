"""While the object store is down, queries on large columns must end within 180 s (F2)."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.processes import kill_process

LIMIT_SECONDS = 180
INTERRUPT_SECONDS = 190
TABLE_COUNT = 20


def measure_query(connection, table_index):
    timer = threading.Timer(INTERRUPT_SECONDS, connection.interrupt)
    timer.start()
    start_time = time.monotonic()
    with pytest.raises(duckdb.Error):
        connection.execute(f"SELECT max(note) FROM wh.notes_{table_index}").fetchall()
    timer.cancel()
    return round(time.monotonic() - start_time)


def check_outage(start_cluster, digests_per_note):
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "1GiB")
    for index in range(TABLE_COUNT):
        note = f"repeat(md5((i + {index} * 1e6)::VARCHAR), {digests_per_note})"
        cluster.create_table(
            f"notes_{index}", f"SELECT {note} AS note, hash(i, {index}) AS code FROM range(120000) t(i)"
        )
    cluster.stop_processes()
    shutil.rmtree(cluster.data_directory / "worker-0/data")
    cluster.start_processes()
    connections = [cluster.connect() for _ in range(TABLE_COUNT)]
    # The worker then has each segment's footer, but not its column `note`.
    for index, connection in enumerate(connections):
        connection.execute(f"SELECT sum(code % 7) FROM wh.notes_{index}").fetchall()
    kill_process(*cluster.list_pids("object_store"))
    with ThreadPoolExecutor(TABLE_COUNT) as executor:
        durations_seconds = sorted(executor.map(measure_query, connections, range(TABLE_COUNT)))
    print(f"{durations_seconds=}")
    assert max(durations_seconds) < LIMIT_SECONDS


def test_columns_of_60_mb(start_cluster):
    check_outage(start_cluster, digests_per_note=16)


def test_columns_of_12_mb_control(start_cluster):
    check_outage(start_cluster, digests_per_note=3)
