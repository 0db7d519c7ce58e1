"""While the object store is down or paused, a query must end within 180 s (F2)."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time

import duckdb
import pytest

from harness.cluster import BINARY_PATH, wait_until
from harness.commands import start_command
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import kill_process, pause_process
from harness.proxy import CountingProxy

LIMIT_SECONDS = 180
INTERRUPT_SECONDS = int(os.environ.get("INTERRUPT_SECONDS", 200))


def measure_query(start_cluster, fault):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    cluster.create_table("shipments", "SELECT range AS id, range % 7 AS weight FROM range(100000)")
    cluster.create_table("routes", "SELECT range AS id FROM range(10)")
    connection = cluster.connect()
    connection.execute("SELECT sum(id) FROM wh.routes").fetchall()  # No worker has cached `shipments`.
    time.sleep(2)
    (pid,) = cluster.list_pids("object_store")
    if fault == "kill":
        kill_process(pid)
    timer = threading.Timer(INTERRUPT_SECONDS, connection.interrupt)
    with pause_process(pid) if fault == "pause" else contextlib.nullcontext():
        timer.start()
        start_time = time.monotonic()
        try:
            outcome = connection.execute("SELECT sum(weight) FROM wh.shipments").fetchall()
        except duckdb.Error as error:
            outcome = str(error)
        timer.cancel()
        return time.monotonic() - start_time, outcome


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_query_ends_during_an_outage(start_cluster, fault):
    seconds, outcome = measure_query(start_cluster, fault)
    assert seconds < LIMIT_SECONDS, outcome


def test_query_without_an_outage_control(start_cluster):
    seconds, outcome = measure_query(start_cluster, None)
    assert seconds < LIMIT_SECONDS
    assert outcome == [(299995,)]


def test_queued_rewrites_share_a_failure(start_cluster):
    """Each rewrite alone fails after 15 s of retries, and the worker runs one at a time."""
    command_count = 16
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("shipments", "SELECT range AS id FROM range(1000)")
    (worker_pid,) = cluster.list_pids("worker")
    config_path = cluster.data_directory / "worker-0/config.json"
    config = json.loads(config_path.read_text())
    kill_process(worker_pid, signal.SIGTERM)
    # Only the worker loses the object store, so that every command reaches its queue.
    with contextlib.ExitStack() as proxy_stack:
        proxy = proxy_stack.enter_context(CountingProxy(config["object_store"]["endpoints"][0].removeprefix("http://")))
        config["object_store"]["endpoints"] = [f"http://{proxy.endpoint}"]
        config_path.write_text(json.dumps(config))
        with subprocess.Popen([BINARY_PATH, "worker", "--config", config_path], env=cluster.environment) as worker:
            commands = []
            try:
                wait_until(lambda: cluster.run_command("sql", "-c", "FROM wh.shipments", check=False).returncode == 0)
                proxy_stack.close()
                deadline = time.monotonic() + LIMIT_SECONDS
                for index in range(command_count):
                    commands.append(start_command(cluster, "load", "shipments", "--replace-where", f"id = {index}"))
                for command in commands:
                    assert "UNAVAILABLE" in command.communicate(timeout=deadline - time.monotonic())[1]
            finally:
                for process in (worker, *commands):
                    process.kill()
