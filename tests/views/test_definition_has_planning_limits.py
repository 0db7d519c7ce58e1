"""I9, I1: the definition of a materialized view is planned within the coordinator's limits of 512 MiB and 10 s."""

import time

import pytest

from harness.commands import bind_token, create_token, run_in_background
from harness.polling import poll_until
from harness.processes import MIB, is_running, kill_processes, measure_cpu_seconds, monitor_resident_memory

KILL_BYTES = 2048 * MIB


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("shipments", "SELECT i AS id, i % 10 AS depot FROM range(1000) t(i)")
    yield cluster
    kill_processes(cluster.list_pids("coordinator"))


def start_view_creation(cluster, predicate):
    writer = bind_token(cluster, create_token(cluster, "writer", "writer", "shipments"))
    query = f"SELECT depot, count(*) FROM shipments WHERE {predicate} GROUP BY depot"
    return run_in_background(writer, "materialized-view", "create", "by_depot", "--query", query)


def check_coordinator_memory(cluster, element_count):
    (pid,) = cluster.list_pids("coordinator")
    with (
        monitor_resident_memory([pid], KILL_BYTES) as peak_bytes,
        start_view_creation(cluster, f"id < len(range({element_count}))") as process,
    ):
        deadline = time.monotonic() + 40
        while process.poll() is None and is_running(pid) and time.monotonic() < deadline:
            time.sleep(0.05)
    assert peak_bytes[pid] < 1024 * MIB, f"the coordinator has peak_mib={peak_bytes[pid] // MIB}"


def test_large_constant_stays_within_planning_memory(small_cluster):
    check_coordinator_memory(small_cluster, 200_000_000)


def test_small_constant_stays_within_planning_memory_control(small_cluster):
    check_coordinator_memory(small_cluster, 200)


def check_coordinator_becomes_idle(cluster, length):
    with start_view_creation(cluster, f"id < levenshtein(repeat('a', {length}), repeat('b', {length}))"):
        time.sleep(2)
    time.sleep(20)
    cpu_seconds = measure_cpu_seconds(cluster.list_pids("coordinator"), 4)
    assert cpu_seconds < 1, (
        f"the coordinator used cpu_seconds={cpu_seconds:.1f} from 20 to 24 s after the client's exit"
    )


def test_slow_constant_ends_with_its_client(small_cluster):
    check_coordinator_becomes_idle(small_cluster, 1_000_000)


def test_fast_constant_ends_with_its_client_control(small_cluster):
    check_coordinator_becomes_idle(small_cluster, 100)


def check_coordinator_survives(cluster, depth):
    (pid,) = cluster.list_pids("coordinator")
    document = f"repeat('[', {depth}) || repeat(']', {depth})"
    with start_view_creation(cluster, f"id < length(json_structure({document}))") as process:
        poll_until(lambda: process.poll() is not None or not is_running(pid), timeout_seconds=20)
    assert is_running(pid)


def test_deep_json_constant_ends_no_coordinator(small_cluster):
    check_coordinator_survives(small_cluster, 300_000)


def test_shallow_json_constant_ends_no_coordinator_control(small_cluster):
    check_coordinator_survives(small_cluster, 30)
