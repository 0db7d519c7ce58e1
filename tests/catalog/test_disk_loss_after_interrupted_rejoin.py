"""The catalog survives the loss of one member's disk, also while another member is down after an interrupted rejoin."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.processes import get_process_state
from harness.tables import append_rows

MAX_ATTEMPT_COUNT = 3
PHASE_TIMEOUT_SECONDS = 120


def kill_member(cluster, name):
    pid = get_process(cluster, name)["pid"]
    os.killpg(pid, signal.SIGKILL)
    wait_until(lambda: get_process_state(pid) in "XZ")


def start_member_until_phase(cluster, name, phase):
    """Runs the member as the launcher does, and kills it as soon as it logs `phase` or VOTER.

    Returns False if it skips LEARNER: while the other members have no quorum, it starts as a voter from its own disk.
    """
    command = ["catalog", "run", "--config", cluster.data_directory / name / "config.json"]
    with contextlib.chdir(cluster.data_directory):
        process = subprocess.Popen([BINARY_PATH, *command], stderr=subprocess.PIPE, text=True, start_new_session=True)
    timer = threading.Timer(PHASE_TIMEOUT_SECONDS, os.killpg, [process.pid, signal.SIGKILL])
    timer.start()
    has_rejoined = has_reached_phase = False
    for line in process.stderr:
        has_rejoined |= "phase=LEARNER" in line
        if has_reached_phase := f"phase={phase}" in line or "phase=VOTER" in line:
            break
    timer.cancel()
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    assert has_reached_phase, f"{name} did not log phase={phase} within timeout_seconds={PHASE_TIMEOUT_SECONDS}"
    return has_rejoined


def crash_member_in_phase(cluster, name, phase):
    for _ in range(MAX_ATTEMPT_COUNT):
        kill_member(cluster, name)
        if start_member_until_phase(cluster, name, phase):
            return
        cluster.start_processes()
    raise AssertionError(f"{name} skipped phase=LEARNER in attempt_count={MAX_ATTEMPT_COUNT}")


def lose_one_disk(cluster, last_phase):
    append_rows(cluster, "shipments", 0, 100)
    crash_member_in_phase(cluster, "catalog-2", last_phase)
    append_rows(cluster, "shipments", 100, 200)  # The other two members serve for as long as catalog-2 is down.
    kill_member(cluster, "catalog-1")
    shutil.rmtree(cluster.data_directory / "catalog-1")
    try:
        cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, timeout=30)
    except subprocess.TimeoutExpired:
        raise AssertionError((cluster.data_directory / "logs/catalog-1.log").read_text().splitlines()[-1]) from None
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(200,)]


def test_catalog_resumes_after_crash_as_learner(start_cluster):
    lose_one_disk(start_cluster(*ONE_WORKER_OPTIONS), last_phase="LEARNER")


def test_control_crash_as_voter(start_cluster):
    lose_one_disk(start_cluster(*ONE_WORKER_OPTIONS), last_phase="VOTER")
