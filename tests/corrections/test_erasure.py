"""Rows that garbage collection has erased also leave the workers' disks."""

import contextlib

import pytest

from harness.cluster import wait_until

ERASED_TEXT = "erase-me@example.org"
KEPT_TEXT = "keep-me@example.org"


def list_cache_files(cluster, text):
    paths = set()
    for path in cluster.data_directory.glob("worker-*/**/*.column"):
        with contextlib.suppress(FileNotFoundError):
            if text.encode() in path.read_bytes():
                paths.add(path)
    return paths


@pytest.mark.parametrize("is_worker_down", [False, True])
def test_only_the_columns_of_deleted_segments_leave_the_disk_cache(start_cluster, is_worker_down):
    cluster = start_cluster("--workers", 1)
    for table_name, text in [("members", ERASED_TEXT), ("staff", KEPT_TEXT)]:
        cluster.create_table(table_name, f"SELECT if(range = 7, '{text}', 'member' || range) AS email FROM range(900)")
        assert len(cluster.connect_client().execute(f"FROM wh.{table_name}").fetchall()) == 900
    kept_paths = wait_until(lambda: list_cache_files(cluster, KEPT_TEXT))
    wait_until(lambda: list_cache_files(cluster, ERASED_TEXT))

    cluster.run_command("load", "members", "--replace-where", f"email = '{ERASED_TEXT}'")
    cluster.run_command("compact", "members")
    if is_worker_down:
        cluster.kill_process("worker-0")

    def is_erased():
        cluster.run_command("gc", "--retention", 0)
        return not list_cache_files(cluster, ERASED_TEXT)

    cluster.run_command("gc", "--retention", 0)
    cluster.start_processes()
    wait_until(is_erased, timeout_seconds=120)
    assert list_cache_files(cluster, KEPT_TEXT) == kept_paths
