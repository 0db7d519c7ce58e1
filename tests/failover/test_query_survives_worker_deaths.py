"""F3: "A worker can be killed or replaced at any time", and its loss "never reaches the client"."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest

from harness.polling import poll_until
from harness.processes import get_cpu_seconds
from harness.queries import connect_uncached

OPTIONS = ("--workers", 3, "--worker-threads", 1, "--worker-memory", "1GiB")
KILL_INTERVAL_SECONDS = 12
# The expensive expression follows the aggregate, so that it runs in a task that is not a scan.
QUERY = """SELECT sum(levenshtein(repeat(first_note, 100), repeat(last_note, 100)))
           FROM (SELECT route, min(note) AS first_note, max(note) AS last_note FROM wh.shipments GROUP BY route)
           WHERE route < {route_count}"""


def find_busiest_worker(cluster):
    pids = cluster.list_pids("worker")
    initial_seconds = {pid: get_cpu_seconds(pid) for pid in pids}

    def get_used_seconds(pid):
        return get_cpu_seconds(pid) - initial_seconds[pid]

    assert poll_until(lambda: max(map(get_used_seconds, pids)) >= 1, timeout_seconds=60, interval_seconds=0.05)
    return max(pids, key=get_used_seconds)


def restart_worker(cluster, pid):
    def has_exited():
        try:
            return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] in "ZX"
        except OSError:
            return True

    os.kill(pid, signal.SIGKILL)
    assert poll_until(has_exited, timeout_seconds=30, interval_seconds=0.05)
    cluster.start_processes(*OPTIONS)


def crash_worker(cluster, pid):
    cluster.expected_crash_count += 1
    os.kill(pid, signal.SIGSEGV)


def check_query(start_cluster, kill_count, end_worker=restart_worker):
    cluster = start_cluster(*OPTIONS)
    cluster.create_table("shipments", "SELECT i % 5000 AS route, md5(i::VARCHAR) AS note FROM range(100000) t(i)")
    connection = connect_uncached(cluster)
    connection.execute(QUERY.format(route_count=1)).fetchall()
    start_seconds = sum(map(get_cpu_seconds, cluster.list_pids("worker")))
    connection.execute(QUERY.format(route_count=50)).fetchall()
    # The query outlasts the kills even if a hedge survives them.
    query_cpu_seconds = max(25, kill_count * (KILL_INTERVAL_SECONDS + 2))
    route_count = int(50 * query_cpu_seconds / (sum(map(get_cpu_seconds, cluster.list_pids("worker"))) - start_seconds))
    with ThreadPoolExecutor(1) as executor:
        start_time = time.monotonic()
        future = executor.submit(lambda: connection.execute(QUERY.format(route_count=route_count)).fetchall())
        for kill_index in range(kill_count):
            time.sleep(KILL_INTERVAL_SECONDS - 2)
            assert not future.done(), f"the query ended after kill_count={kill_index}: {future.result()}"
            end_worker(cluster, find_busiest_worker(cluster))
        assert future.result()[0][0] > 0
        print(f"seconds={time.monotonic() - start_time:.0f}")


def test_query_survives_five_killed_workers(start_cluster):
    check_query(start_cluster, kill_count=5)


def test_query_fails_after_repeatedly_crashed_workers(start_cluster):
    with pytest.raises(duckdb.Error, match="WORKERS_CRASHED"):
        check_query(start_cluster, kill_count=5, end_worker=crash_worker)


def test_query_survives_two_killed_workers_control(start_cluster):
    check_query(start_cluster, kill_count=2)
