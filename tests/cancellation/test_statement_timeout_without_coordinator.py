"""splitplan_statement_timeout_seconds ends a statement and its remote work, whatever the statement waits for."""

import os
import signal
import threading
import time
from pathlib import Path

import duckdb
import pytest

TIMEOUT_SECONDS = 2
TOLERANCE_SECONDS = 6
SLOW_QUERY = "SELECT count(*) FROM wh.items a, wh.items b WHERE a.id + b.id = a.code * b.code + 7"


def get_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_timeout(start_cluster, paused_role):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("items", "SELECT i AS id, i % 1000 AS code FROM range(1000000) t(i)")
    connection = cluster.connect()
    connection.execute(f"SET splitplan_statement_timeout_seconds = {TIMEOUT_SECONDS}")
    connection.sql("SELECT sum(id) FROM wh.items").fetchall()
    (worker_pid,) = cluster.list_pids("worker")

    def send_signal(signal_number):
        for pid in cluster.list_pids(paused_role):
            (os.killpg if paused_role == "catalog" else os.kill)(pid, signal_number)

    # A query needs the catalog only at its start.
    timer = threading.Timer(0 if paused_role == "catalog" else 1, send_signal, [signal.SIGSTOP])
    timer.start()
    if paused_role == "catalog":
        timer.join()
    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(worker_pid)
    try:
        with pytest.raises(duckdb.Error) as error:
            connection.execute(SLOW_QUERY).fetchall()
        elapsed_seconds = time.monotonic() - start_time
        cpu_seconds = get_cpu_seconds(worker_pid) - start_cpu_seconds
    finally:
        timer.join()
        send_signal(signal.SIGCONT)
    description = f"elapsed_seconds={elapsed_seconds:.0f} worker_cpu_seconds={cpu_seconds:.0f} error={error.value}"
    assert max(elapsed_seconds, cpu_seconds) < TIMEOUT_SECONDS + TOLERANCE_SECONDS, description
    assert "LIMIT_EXCEEDED" in str(error.value)


@pytest.mark.parametrize("paused_role", ["coordinator", "catalog"])
def test_timeout_applies_during_pause(start_cluster, paused_role):
    check_timeout(start_cluster, paused_role)


@pytest.mark.parametrize("paused_role", [None, "worker"])
def test_timeout_control(start_cluster, paused_role):
    check_timeout(start_cluster, paused_role)


def test_worker_stops_after_timeout_while_coordinator_is_paused(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("items", "SELECT i AS id, i % 1000 AS code FROM range(1000000) t(i)")
    connection = cluster.connect()
    connection.execute("SET splitplan_statement_timeout_seconds = 5")
    (worker_pid,), (coordinator_pid,) = cluster.list_pids("worker"), cluster.list_pids("coordinator")
    timer = threading.Timer(4, os.kill, [coordinator_pid, signal.SIGSTOP])
    timer.start()
    try:
        with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
            connection.execute(SLOW_QUERY).fetchall()
        time.sleep(2)
        start_cpu_seconds = get_cpu_seconds(worker_pid)
        time.sleep(5)
        assert get_cpu_seconds(worker_pid) - start_cpu_seconds < 0.1
    finally:
        timer.join()
        os.kill(coordinator_pid, signal.SIGCONT)
