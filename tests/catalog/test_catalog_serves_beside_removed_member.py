"""The catalog resumes after a second member crashes while the first one starts to rejoin."""

import json
import os
import signal
import subprocess
import time

from harness.catalog import run_etcdctl_at
from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import find_member, get_process, kill_role
from harness.commands import fetch_shell_rows, start_command
from harness.configuration import ONE_WORKER_OPTIONS
from harness.processes import get_process_state
from harness.tables import append_rows

# A catalog write between the two crashes hides the defect.
ATTEMPT_COUNT = 24
CONTROL_ATTEMPT_COUNT = 4


def kill_member(cluster, name):
    pid = get_process(cluster, name)["pid"]
    os.killpg(pid, signal.SIGKILL)
    wait_until(lambda: get_process_state(pid) in "XZ")


def read_log(cluster, name):
    return (cluster.data_directory / f"logs/{name}.log").read_text()


def crash_two_members(cluster, waits_for_rejoin):
    append_rows(cluster, "shipments", 0, 100)
    for _ in range(CONTROL_ATTEMPT_COUNT if waits_for_rejoin else ATTEMPT_COUNT):
        # catalog-2 and the second member must be followers.
        while (leader_name := wait_until(lambda: find_member(cluster, is_leader=True))["name"]) == "catalog-2":
            kill_member(cluster, leader_name)
            cluster.start_processes()
        time.sleep(2)
        start_count = read_log(cluster, "catalog-2").count("phase=WAITING last_term")
        kill_member(cluster, "catalog-2")
        launcher = start_command(cluster, "cluster", "up", "--data-dir", cluster.data_directory)
        wait_until(
            lambda start_count=start_count: (
                read_log(cluster, "catalog-2").count("phase=WAITING last_term") > start_count
            )
        )
        time.sleep(0.04)  # catalog-2 has found a quorum, and asks for its own removal 100 ms later.
        if waits_for_rejoin:
            launcher.communicate()
            cluster.run_command("load", "shipments", "--replace-where", "n < 0")
        kill_member(cluster, "catalog-1" if leader_name == "catalog-0" else "catalog-0")
        time.sleep(1)
        try:
            launcher.communicate(timeout=30)  # It restarts the second member too.
            cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, timeout=30)
        except subprocess.TimeoutExpired:
            launcher.kill()
            exit_count = read_log(cluster, "catalog-2").count("etcd exited")
            raise AssertionError(f"the catalog has no quorum; catalog-2's etcd has exit_count={exit_count}") from None
        cluster.start_processes()  # Reads the new pids.
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(100,)]


def test_catalog_resumes_after_crash_during_rejoin(start_cluster):
    crash_two_members(start_cluster(*ONE_WORKER_OPTIONS), waits_for_rejoin=False)


def test_control_crash_after_rejoin(start_cluster):
    crash_two_members(start_cluster(*ONE_WORKER_OPTIONS), waits_for_rejoin=True)


def test_catalog_resumes_if_the_second_voter_restarts_as_a_learner(start_cluster):
    """catalog-1 has not stored the commit of its promotion when catalog-2, which is being removed, restarts."""
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "shipments", 0, 100)
    for role in ("coordinator", "worker"):  # Any catalog write would store that commit.
        kill_role(cluster, role)
    addresses = [get_process(cluster, f"catalog-{index}")["address"] for index in range(3)]

    def find_member_id(index):
        members = json.loads(run_etcdctl_at(addresses[0], "-w", "json", "member", "list"))["members"]
        return next(f"{member['ID']:x}" for member in members if member["name"].startswith(f"catalog-{index}"))

    leader = wait_until(lambda: find_member(cluster, is_leader=True))
    assert run_etcdctl_at(leader["address"], "move-leader", find_member_id(0))
    removed_id = find_member_id(2)
    kill_member(cluster, "catalog-1")
    command = [BINARY_PATH, "catalog", "run", "--config", "catalog-1/config.json"]
    with subprocess.Popen(
        command, cwd=cluster.data_directory, stderr=subprocess.PIPE, text=True, start_new_session=True
    ) as member:
        next(line for line in member.stderr if "phase=VOTER" in line)
        os.killpg(member.pid, signal.SIGKILL)
    os.killpg(get_process(cluster, "catalog-2")["pid"], signal.SIGKILL)
    run_etcdctl_at(addresses[0], "--command-timeout=1s", "member", "remove", removed_id)
    cluster.start_processes()
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(100,)]
