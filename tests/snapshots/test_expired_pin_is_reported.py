"""A job whose coordinator was paused beyond the lease TTL must not report a collected input as a missing object."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.configuration import start_small_cluster
from harness.queries import fetch_rows

LEASE_TTL_SECONDS = 5
RETRYABLE_EXIT_STATUS = 75
COMMANDS = {
    "view.before_tasks": [
        "materialized-view",
        "create",
        "totals",
        "--query",
        "SELECT depot, count(*) FROM parcels GROUP BY depot",
    ],
    "compaction.before_rewrite": ["compact", "parcels"],
}


def wait_until_state(pid, expected_state):
    for _ in range(600):
        path = Path(f"/proc/{pid}/stat")
        if (path.read_text().rsplit(") ", 1)[1][0] if path.exists() else "Z") == expected_state:
            return
        time.sleep(0.05)
    raise TimeoutError(f"pid={pid} did not reach state={expected_state}")


def check_paused_command(start_cluster, tmp_path, fault_point, runs_collection):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"is_disabled": True}}))
    cluster = start_small_cluster(
        start_cluster, "--coordinators", 2, "--lease-ttl", LEASE_TTL_SECONDS, "--settings", settings_path
    )
    os.kill(cluster.list_pids("coordinator")[1], signal.SIGTERM)
    wait_until_state(cluster.list_pids("coordinator")[1], "Z")
    cluster.environment["SPLITPLAN_PAUSE_AT"] = fault_point
    cluster.start_processes()
    del cluster.environment["SPLITPLAN_PAUSE_AT"]
    cluster.environment["SPLITPLAN_ENDPOINT"], paused_endpoint = cluster.state["endpoint"].split(",")
    paused_pid = cluster.list_pids("coordinator")[1]
    for _ in range(2):
        cluster.create_table("parcels", "SELECT i AS id, i % 3 AS depot FROM range(100) t(i)")

    with ThreadPoolExecutor() as pool:
        future = pool.submit(cluster.run_command, *COMMANDS[fault_point], "--endpoint", paused_endpoint, check=False)
        try:
            wait_until_state(paused_pid, "T")
            time.sleep(LEASE_TTL_SECONDS + 1.5)
            cluster.run_command("load", "parcels", "--replace-where", "id >= 10")
            if runs_collection:
                cluster.run_command("gc", "--retention", 0)
        finally:
            os.kill(paused_pid, signal.SIGCONT)
    assert fetch_rows(cluster, "SELECT sum(id) FROM wh.parcels") == [(90,)]
    assert future.result().returncode in (0, RETRYABLE_EXIT_STATUS), future.result().stderr


@pytest.mark.parametrize("fault_point", COMMANDS)
def test_error_is_retryable(start_cluster, tmp_path, fault_point):
    check_paused_command(start_cluster, tmp_path, fault_point, runs_collection=True)


@pytest.mark.parametrize("fault_point", COMMANDS)
def test_error_is_retryable_control(start_cluster, tmp_path, fault_point):
    check_paused_command(start_cluster, tmp_path, fault_point, runs_collection=False)
