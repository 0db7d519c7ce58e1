"""A background job that crashes workers is not repeated without end."""

import json
import os
import signal
import time
from contextlib import suppress

import psutil

from harness.cluster import run_cluster, wait_until

# The second failure of a job delays its next attempt by five minutes.
DELAYING_FAILURE_COUNT = 2
QUIET_SECONDS = 12


def run_small_cluster(directory):
    settings_path = directory / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"compaction_interval_seconds": 1}}))
    options = ("--workers", 1, "--worker-threads", 1, "--coordinators", 1, "--settings", settings_path)
    return run_cluster(directory / "cluster", *options)


def count_failures(cluster):
    return (cluster.data_directory / "logs/coordinator-0.log").read_text().count("failed with WORKERS_CRASHED")


def test_merge_that_crashes_its_worker_is_postponed(tmp_path, monkeypatch):
    monkeypatch.setenv("SPLITPLAN_CRASH_AT", "merge.before_store")
    with run_small_cluster(tmp_path) as cluster:

        def restart_worker():
            if cluster.has_process_exited("worker-0"):
                cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, check=False)
            return count_failures(cluster) >= DELAYING_FAILURE_COUNT

        for _ in range(2):
            cluster.load_query("events", "SELECT range AS id FROM range(1000)", "--create")
        cluster.run_command("table", "cluster-by", "events", "id")
        wait_until(restart_worker, timeout_seconds=120)
        cluster.start_processes()
        time.sleep(QUIET_SECONDS)
        assert not cluster.has_process_exited("worker-0")

        monkeypatch.delenv("SPLITPLAN_CRASH_AT")
        cluster.kill_process("worker-0")
        cluster.start_processes()
        cluster.run_command("compact", "events")
        assert json.loads(cluster.run_command("table", "describe", "events").stdout)["run_count"] == 1


def test_view_that_crashes_its_worker_is_postponed(tmp_path):
    """In place of a faulty expression, the test sends SIGSEGV whenever the worker has run the view for 1 s."""
    with run_small_cluster(tmp_path) as cluster:
        cluster.load_query("notes", "SELECT 1 AS length", "--create")
        query = "SELECT levenshtein(repeat('a', length), repeat('b', length)) AS d, count(*) FROM notes GROUP BY ALL"
        cluster.run_command("materialized-view", "create", "distances", "--query", query)
        worker = psutil.Process(cluster.get_pid("worker-0"))

        def get_max_thread_seconds():
            with suppress(psutil.Error):
                return max((thread.user_time for thread in worker.threads() if thread.id != worker.pid), default=0)
            return 0

        def crash_busy_worker():
            if get_max_thread_seconds() > 1:
                os.kill(worker.pid, signal.SIGSEGV)
                cluster.expected_crash_count += 1
                wait_until(lambda: get_max_thread_seconds() < 1)
            return count_failures(cluster) >= DELAYING_FAILURE_COUNT

        cluster.load_query("notes", "SELECT 1000000 AS length")
        wait_until(crash_busy_worker, timeout_seconds=240)
        time.sleep(QUIET_SECONDS)
        assert get_max_thread_seconds() < 1
