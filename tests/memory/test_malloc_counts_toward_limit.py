"""I1: no query takes a worker past its memory limit, also if a function allocates with malloc or realloc."""

import contextlib
import time

import duckdb
import pytest

from harness.processes import MIB, get_resident_bytes, is_running, monitor_resident_memory

LIMIT_BYTES = 512 * MIB
# docs/workers.md allows a fifth more than the limit.
MAX_RESIDENT_BYTES = LIMIT_BYTES * 6 // 5
KILL_BYTES = 4 * LIMIT_BYTES


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table(
        "shipments", "SELECT i AS id, i % 50000 AS route_id, i * 0.5::DOUBLE AS weight FROM range(200000) t(i)"
    )
    return cluster


def check_grouped_aggregate(cluster, call):
    (worker_pid,) = cluster.list_pids("worker")
    connection = cluster.connect()
    connection.execute("SET splitplan_statement_timeout_seconds = 20")
    with monitor_resident_memory([worker_pid], KILL_BYTES) as peak_bytes, contextlib.suppress(duckdb.Error):
        connection.execute(f"SELECT route_id, {call} FROM wh.shipments GROUP BY route_id").fetchall()
    assert peak_bytes[worker_pid] <= MAX_RESIDENT_BYTES, f"peak_mib={peak_bytes[worker_pid] // MIB}, limit_mib=512"
    assert is_running(worker_pid)


def test_reservoir_quantile_stays_within_memory_limit(small_cluster):
    check_grouped_aggregate(small_cluster, "reservoir_quantile(weight, 0.5)")


def test_approx_quantile_stays_within_memory_limit_control(small_cluster):
    check_grouped_aggregate(small_cluster, "approx_quantile(weight, 0.5)")


def check_memory_after_timeouts(cluster, expression):
    """Runs 8 queries that each reach a timeout of 1 s inside one call of expression."""
    (worker_pid,) = cluster.list_pids("worker")
    connection = cluster.connect()
    connection.execute("SET splitplan_statement_timeout_seconds = 1")
    with monitor_resident_memory([worker_pid], KILL_BYTES):
        for _ in range(8):
            with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
                connection.execute(f"SELECT {expression} FROM wh.shipments WHERE id = 1").fetchall()
        time.sleep(3)
    assert is_running(worker_pid)
    resident_bytes = get_resident_bytes(worker_pid)
    assert resident_bytes <= LIMIT_BYTES, f"the idle worker has resident_mib={resident_bytes // MIB}, limit_mib=512"


def test_cancelled_normalization_frees_its_memory(small_cluster):
    # Canonical ordering of the combining characters takes quadratic time.
    text = "repeat(chr(769) || chr(803), 200000 + id) || repeat('a', 20000000 + id)"
    check_memory_after_timeouts(small_cluster, f"length(nfc_normalize({text}))")


def test_cancelled_edit_distance_frees_its_memory_control(small_cluster):
    check_memory_after_timeouts(small_cluster, "levenshtein(repeat('a', 2000000 + id), repeat('b', 2000000 + id))")
