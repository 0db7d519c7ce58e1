"""Queries on an ordinary string column keep a worker within its memory limit."""

import pytest

from harness.processes import get_peak_memory_mib

MAX_EXCESS_FACTOR = 1.2  # docs/workers.md
ROW_COUNT = 4_000_000
CASES = [
    pytest.param(512, "SELECT count(*) FROM wh.items WHERE reverse(id) <> 'a'", id="scan"),
    pytest.param(1024, "SELECT count(*) FROM wh.items WHERE id IN (SELECT id FROM wh.copies)", id="join"),
]


def check_memory(start_cluster, worker_memory_mib, query, key):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", f"{worker_memory_mib}MiB")
    options = ("--memory-limit", "2GB", "--threads", 2)
    path = cluster.create_table("items", f"SELECT {key} AS id FROM range({ROW_COUNT}) t(i)", *options)
    cluster.run_command("load", "copies", path, "--create", *options)
    assert cluster.connect().sql(query).fetchall() == [(ROW_COUNT,)]
    assert get_peak_memory_mib(cluster.list_pids("worker")[0]) <= worker_memory_mib * MAX_EXCESS_FACTOR


@pytest.mark.parametrize(("worker_memory_mib", "query"), CASES)
def test_strings_of_92_bytes_stay_within_limit(start_cluster, worker_memory_mib, query):
    check_memory(start_cluster, worker_memory_mib, query, "md5(i::VARCHAR) || repeat('x', 60)")


@pytest.mark.parametrize(("worker_memory_mib", "query"), CASES)
def test_short_strings_control(start_cluster, worker_memory_mib, query):
    check_memory(start_cluster, worker_memory_mib, query, "i::VARCHAR")
