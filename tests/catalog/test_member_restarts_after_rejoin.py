"""The catalog resumes after all members crash, also if one of them has just rejoined."""

import os
import signal
import subprocess

from harness.cluster import wait_until
from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.processes import is_running
from harness.tables import append_rows

# A catalog write between the promotion and the crash hides the defect.
ATTEMPT_COUNT = 8


def crash_catalog(cluster, restarts_member):
    append_rows(cluster, "shipments", 0, 100)
    for _ in range(ATTEMPT_COUNT):
        if restarts_member:
            pid = cluster.list_pids("catalog")[2]
            os.killpg(pid, signal.SIGKILL)
            wait_until(lambda pid=pid: not is_running(pid))
            cluster.start_processes()
        kill_role(cluster, "catalog")
        try:
            cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, timeout=40)
        except subprocess.TimeoutExpired:
            raise AssertionError((cluster.data_directory / "logs/catalog-0.log").read_text().splitlines()[-1]) from None
        cluster.start_processes()  # Reads the new pids.
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(100,)]


def test_catalog_resumes_after_crash_that_follows_rejoin(start_cluster):
    crash_catalog(start_cluster(*ONE_WORKER_OPTIONS), restarts_member=True)


def test_catalog_resumes_after_crash_control(start_cluster):
    crash_catalog(start_cluster(*ONE_WORKER_OPTIONS), restarts_member=False)
