"""A query that started on a guessed head stops its tasks when it is cancelled, also while the catalog is paused."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from harness.cluster import wait_until
from harness.cluster_faults import restart_with_environment
from harness.processes import get_process_state

SHORT_QUERY = "SELECT sum(id % 3) FROM wh.numbers"
ENDLESS_QUERY = "SELECT sum(levenshtein(repeat(id::VARCHAR, 300), repeat((id + 1)::VARCHAR, 301))) FROM wh.numbers"


def test_tasks_stop_while_the_catalog_is_paused(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--coordinators", 1)
    cluster.create_table("numbers", "SELECT range AS id FROM range(1000000)")
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT="query.before_head_confirmation")
    coordinator_pid, worker = cluster.get_pid("coordinator-0"), psutil.Process(cluster.get_pid("worker-0"))
    client = cluster.connect_client(threads=1)

    def run_queries():
        for _ in range(2):  # Each query reads the head itself, because the last read is too old for a guess.
            time.sleep(0.5)
            client.execute(SHORT_QUERY).fetchall()
        client.execute(ENDLESS_QUERY).fetchall()

    with ThreadPoolExecutor() as executor:
        executor.submit(run_queries)
        try:
            wait_until(lambda: get_process_state(coordinator_pid) == "T", 20)
            for pid in cluster.list_pids("catalog"):
                os.killpg(pid, signal.SIGSTOP)
            os.kill(coordinator_pid, signal.SIGCONT)
            time.sleep(1)
            client.interrupt()
            time.sleep(1)
            start_seconds = worker.cpu_times().user
            time.sleep(2)
            assert worker.cpu_times().user - start_seconds < 0.2
        finally:
            for pid in [coordinator_pid, *cluster.list_pids("catalog")]:
                os.killpg(pid, signal.SIGCONT)
            client.interrupt()
