"""A revocation that old catalog disks undo applies on every coordinator, also on one that was paused during it."""

import json
import os
import signal
import time

from harness.cluster_faults import copy_catalog_directories, kill_role
from harness.commands import run_sql
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows


def query_after_lost_revocation(cluster, pauses_coordinator, restart_delay_seconds=2):
    first_endpoint, second_endpoint = cluster.endpoint.split(",")
    append_rows(cluster, "salaries", 0, 10)
    record = json.loads(cluster.run_command("token", "create", "former_employee", "--tables", "salaries").stdout)
    kill_role(cluster, "catalog")
    copy_catalog_directories(cluster.data_directory, cluster.directory / "old_disks")
    cluster.start_processes()

    def run_query(endpoint):
        cluster.environment["SPLITPLAN_ENDPOINT"] = endpoint
        return run_sql(cluster, "SELECT sum(n) FROM wh.salaries", record["token"])

    assert run_query(second_endpoint).returncode == 0
    second_pid = cluster.list_pids("coordinator")[1]
    if pauses_coordinator:
        os.kill(second_pid, signal.SIGSTOP)
    try:
        cluster.run_command("token", "revoke", record["token_id"], "--endpoint", first_endpoint)
        time.sleep(restart_delay_seconds)
        kill_role(cluster, "catalog")
    finally:
        os.kill(second_pid, signal.SIGCONT)
    copy_catalog_directories(cluster.directory / "old_disks", cluster.data_directory)
    cluster.start_processes()
    time.sleep(5)
    assert "UNAUTHENTICATED" in run_query(first_endpoint).stderr
    result = run_query(second_endpoint)
    assert "UNAUTHENTICATED" in result.stderr, f"the token read {result.stdout}"


def test_coordinator_that_was_paused_refuses_token(start_cluster):
    query_after_lost_revocation(start_cluster(*ONE_WORKER_OPTIONS, "--coordinators", 2), pauses_coordinator=True)


def test_coordinator_that_was_not_paused_refuses_token_control(start_cluster):
    query_after_lost_revocation(start_cluster(*ONE_WORKER_OPTIONS, "--coordinators", 2), pauses_coordinator=False)


def test_coordinator_refuses_token_after_immediate_restart(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS, "--coordinators", 2)
    query_after_lost_revocation(cluster, pauses_coordinator=False, restart_delay_seconds=0)
