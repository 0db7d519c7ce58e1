"""The catalog survives the loss of one member's disk, also while another member is down after an interrupted rejoin."""

import contextlib
import os
import shutil
import signal
import subprocess

from bugs.faults_support import get_process, get_process_state
from bugs.operator_support import SMALL_CLUSTER, append_rows, fetch_rows
from harness.cluster import BINARY_PATH, wait_until


def kill_member(cluster, name):
    pid = get_process(cluster, name)["pid"]
    os.killpg(pid, signal.SIGKILL)
    wait_until(lambda: get_process_state(pid) in "XZ")


def start_member_until_phase(cluster, name, phase):
    """Runs the member as the launcher does, and kills it as soon as it logs `phase`."""
    command = ["catalog", "run", "--config", cluster.data_directory / name / "config.json"]
    with contextlib.chdir(cluster.data_directory):
        process = subprocess.Popen([BINARY_PATH, *command], stderr=subprocess.PIPE, text=True, start_new_session=True)
    next(line for line in process.stderr if f"phase={phase}" in line)
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def lose_one_disk(cluster, last_phase):
    append_rows(cluster, "shipments", 0, 100)
    kill_member(cluster, "catalog-2")
    start_member_until_phase(cluster, "catalog-2", last_phase)
    append_rows(cluster, "shipments", 100, 200)  # The other two members serve for as long as catalog-2 is down.
    kill_member(cluster, "catalog-1")
    shutil.rmtree(cluster.data_directory / "catalog-1")
    try:
        cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, timeout=30)
    except subprocess.TimeoutExpired:
        raise AssertionError((cluster.data_directory / "logs/catalog-1.log").read_text().splitlines()[-1]) from None
    assert fetch_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(200,)]


def test_catalog_resumes_after_crash_as_learner(start_cluster):
    lose_one_disk(start_cluster(*SMALL_CLUSTER), last_phase="LEARNER")


def test_control_crash_as_voter(start_cluster):
    lose_one_disk(start_cluster(*SMALL_CLUSTER), last_phase="VOTER")
