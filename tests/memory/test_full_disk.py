"""A worker on a small tmpfs: its disk cache yields space to spills and other files."""

import json
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.cluster import BINARY_PATH, run_cluster, wait_until

DISK_BYTES = 128 << 20
RESERVE_BYTES = DISK_BYTES // 8
ROW_COUNT = 3_000_000
# Each column is incompressible and takes 24 MB.
COLUMN_NAMES = [f"value_{index}" for index in range(8)]


def load_events(cluster):
    columns = ", ".join(f"hash(range, '{name}') AS {name}" for name in COLUMN_NAMES)
    cluster.load_query("events", f"SELECT {columns} FROM range({ROW_COUNT})", "--create")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--workers", 1, "--worker-threads", 1, "--worker-memory", 256 << 20, "--worker-cache-memory", 16 << 20)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        load_events(running_cluster)
        yield running_cluster


@contextmanager
def move_worker_to_small_disk(cluster, mount_point):
    """Restarts the worker in a mount namespace with a tmpfs as its data directory."""
    config = json.loads((cluster.data_directory / "worker-0" / "config.json").read_text())
    config_path = cluster.data_directory / "tmpfs-worker.json"
    config_path.write_text(json.dumps(config | {"data_directory": str(mount_point)}))
    cluster.kill_process("worker-0")
    script = f'mount -t tmpfs -o size={DISK_BYTES} disk "$0" && exec "$@"'
    command = ("sh", "-c", script, mount_point, BINARY_PATH, "worker", "--config", config_path)
    with subprocess.Popen(["unshare", "--map-root-user", "--mount", *command]) as worker:
        try:
            directory = Path(f"/proc/{worker.pid}/root{mount_point}")
            wait_until((directory / "column_cache").exists)
            yield directory
        finally:
            worker.kill()


@pytest.fixture(scope="module")
def disk_directory(cluster, tmp_path_factory):
    with move_worker_to_small_disk(cluster, tmp_path_factory.mktemp("disk")) as directory:
        yield directory


@pytest.fixture(autouse=True)
def fill_disk_cache(client, disk_directory):
    client.execute("SET splitplan_result_cache = false")
    client.execute("SELECT bit_xor(COLUMNS(*)) FROM wh.events").fetchall()
    assert shutil.disk_usage(disk_directory).free < 2 * RESERVE_BYTES


def wait_for_eviction(disk_directory):
    wait_until(lambda: shutil.disk_usage(disk_directory).free > 2 * RESERVE_BYTES)


def test_cache_directory_is_private(disk_directory):
    assert (disk_directory / "column_cache").stat().st_mode & 0o777 == 0o700


def test_cache_shrinks_as_another_file_grows(disk_directory):
    path = disk_directory / "other"
    with path.open("wb", buffering=0) as file:
        path.unlink()
        while file.tell() < DISK_BYTES // 2:
            wait_until(lambda: shutil.disk_usage(disk_directory).free >= RESERVE_BYTES)
            file.write(bytes(RESERVE_BYTES))
        assert file.tell() == DISK_BYTES // 2


def test_task_output_evicts_cached_columns(client, disk_directory):
    client.execute(f"CREATE TABLE events AS SELECT {', '.join(COLUMN_NAMES[:5])} FROM wh.events")
    assert client.execute("SELECT count(*) FROM events").fetchall() == [(ROW_COUNT,)]
    wait_for_eviction(disk_directory)


def test_sort_evicts_cached_columns(client, disk_directory):
    sql = """
        WITH blocks AS (SELECT unnest(range(0, count(*), 1000)) AS first_id FROM wh.events),
             ids AS (SELECT unnest(range(first_id, first_id + 1000)) AS id FROM blocks)
        SELECT max(COLUMNS(*)) FROM (SELECT row_number() OVER (ORDER BY key), *
                                     FROM (SELECT hash(id) AS key, hash(-id) AS value FROM ids))"""
    assert client.execute(sql).fetchall()[0][0] == ROW_COUNT
    wait_for_eviction(disk_directory)


def test_view_segment_evicts_cached_columns_without_a_retry(start_cluster, tmp_path):
    # With this much memory, the write task's input does not spill, so only its segment needs the space.
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
    load_events(cluster)
    with move_worker_to_small_disk(cluster, tmp_path) as directory:
        cluster.connect_client().execute("SELECT bit_xor(COLUMNS(*)) FROM wh.events").fetchall()
        assert shutil.disk_usage(directory).free < 2 * RESERVE_BYTES
        sql = f"SELECT {', '.join(COLUMN_NAMES[:6])} FROM events WHERE value_7 % 3 = 0"  # One segment of 48 MB.
        cluster.run_command("materialized-view", "create", "sample", "--query", sql)
    log_lines = (cluster.data_directory / "logs" / "coordinator-0.log").read_text().splitlines()
    assert not [line for line in log_lines if "query_id=view." in line and "cause=UNAVAILABLE" in line]
