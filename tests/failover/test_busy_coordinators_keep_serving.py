"""Two coordinators with equal CPU shares close their client ports in turn, so a long query never finishes."""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack

import duckdb
import pytest

CLIENT_PROCESS_COUNT = 5
SESSIONS_PER_PROCESS = 30
BUSY_PROCESS_COUNT = 1
OBSERVATION_SECONDS = 80
CLIENT_SCRIPT = """
import contextlib, sys, threading, duckdb
from harness.cluster import connect_warehouse
def repeat_query(client):
    while True:
        with contextlib.suppress(duckdb.Error):
            client.execute("EXECUTE short_query").fetchall()
clients = [connect_warehouse(sys.argv[1], sys.argv[2], None, True, threads=1) for _ in range(int(sys.argv[3]))]
for client in clients:
    client.execute("PREPARE short_query AS SELECT k, count(*), sum(v) FROM wh.small WHERE v > 5 GROUP BY ALL")
print("connected", flush=True)
threads = [threading.Thread(target=repeat_query, args=(client,)) for client in clients]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
"""
# Takes over an hour, so only an error or the test's interrupt ends it.
LONG_QUERY = "SELECT sum(levenshtein(repeat(i::VARCHAR, 150), repeat((i + 77777)::VARCHAR, 150))) FROM wh.large"


def start_process(command, stack, **options):
    process = subprocess.Popen(["timeout", "300", *command], start_new_session=True, **options)
    stack.callback(process.wait)
    stack.callback(os.killpg, process.pid, signal.SIGKILL)
    return process


def share_cores(pids, stack):
    """Confines each of `pids` to a core of its own, with BUSY_PROCESS_COUNT busy processes on each of those cores."""
    for pid, core in zip(pids, sorted(os.sched_getaffinity(0), reverse=True), strict=False):
        subprocess.run(["taskset", "-apc", str(core), str(pid)], check=False, stdout=subprocess.DEVNULL)
        for _ in range(BUSY_PROCESS_COUNT):
            start_process(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"], stack)


def start_short_queries(cluster, stack):
    processes = []
    for index in range(CLIENT_PROCESS_COUNT):
        arguments = [cluster.endpoint, cluster.create_token(f"user{index}"), str(SESSIONS_PER_PROCESS)]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        command = [sys.executable, "-c", CLIENT_SCRIPT, *arguments]
        processes.append(start_process(command, stack, env=environment, stdout=subprocess.PIPE))
    for process in processes:
        assert process.stdout.readline() == b"connected\n"


def test_long_query_keeps_running_on_busy_coordinators(start_cluster):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB", "--coordinators", 2)
    cluster.create_table("small", "SELECT i % 10 AS k, i AS v FROM range(1000) r(i)")
    cluster.create_table("large", "SELECT i FROM range(2000000) r(i)")
    client = cluster.connect_client(threads=1)
    with ExitStack() as stack:
        # All sessions start on coordinator-0, as they are after the other coordinator's restart.
        cluster.kill_process("coordinator-1")
        start_short_queries(cluster, stack)
        cluster.start_processes()
        share_cores(cluster.list_pids("coordinator"), stack)
        timer = threading.Timer(OBSERVATION_SECONDS, client.interrupt)
        stack.callback(timer.cancel)
        timer.start()
        start_time = time.monotonic()
        with pytest.raises(duckdb.Error) as error:
            client.execute(LONG_QUERY).fetchall()
        elapsed_seconds = time.monotonic() - start_time
    log_paths = sorted(cluster.data_directory.glob("logs/coordinator-*.log"))
    close_counts = [path.read_text().count("waits far longer for a core") for path in log_paths]
    summary = f"close_counts={close_counts} elapsed_seconds={elapsed_seconds:.0f} error={error.value}"
    print(summary)
    assert isinstance(error.value, duckdb.InterruptException), summary
    assert sum(close_counts) <= 2, summary
