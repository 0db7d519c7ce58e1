"""`load --merge-on` keeps a worker within its memory limit, and spills as the same join does in a query."""

import pytest

from harness.processes import get_peak_memory_mib

LOAD_OPTIONS = ("--memory-limit", "2GB", "--threads", 2)
MAX_EXCESS_FACTOR = 1.2  # docs/workers.md


def run_merge(cluster, path):
    cluster.run_command("load", "items", path, "--merge-on", "id", *LOAD_OPTIONS)
    return "SELECT count(*) FROM wh.items"


def run_copy(cluster, path):
    cluster.run_command("load", "copies", path, "--create", *LOAD_OPTIONS)
    return "SELECT count(*) FROM wh.items WHERE id IN (SELECT id FROM wh.copies)"


def match_all_keys(start_cluster, run_load, worker_memory_mib, key, row_count):
    """Returns the worker's peak memory in MiB."""
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", f"{worker_memory_mib}MiB")
    path = cluster.create_table("items", f"SELECT {key} AS id, 1 AS amount FROM range({row_count}) t(i)", *LOAD_OPTIONS)
    query = run_load(cluster, path)
    assert cluster.connect().sql(query).fetchall() == [(row_count,)]
    return get_peak_memory_mib(cluster.list_pids("worker")[0])


def check_memory(start_cluster, run_load):
    assert match_all_keys(start_cluster, run_load, 512, "i", 12_000_000) <= 512 * MAX_EXCESS_FACTOR


def check_spill(start_cluster, run_load):
    match_all_keys(start_cluster, run_load, 1024, "md5(i::VARCHAR) || repeat('x', 60)", 4_000_000)


def test_merge_stays_within_worker_memory(start_cluster):
    check_memory(start_cluster, run_merge)


def test_merge_on_string_keys_spills(start_cluster):
    check_spill(start_cluster, run_merge)


@pytest.mark.parametrize("check", [check_memory, check_spill])
def test_join_in_query_control(start_cluster, check):
    check(start_cluster, run_copy)
