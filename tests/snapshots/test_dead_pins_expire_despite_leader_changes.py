"""The pin of a killed client must end after the lease TTL, also while the catalog's leader changes (S6)."""

import os
import signal
import subprocess
import sys
import time

from harness.cluster import wait_until
from harness.cluster_faults import find_member
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import get_process_state

LEASE_TTL_SECONDS = 20
CLIENT = """
import os, duckdb
connection = duckdb.connect(config={"allow_unsigned_extensions": True, "threads": 1})
connection.execute("LOAD 'build/lib/splitplan.duckdb_extension'")
connection.execute(f"ATTACH 'splitplan:{os.environ['SPLITPLAN_ENDPOINT']}' AS wh")
connection.execute("BEGIN; SELECT sum(id) FROM wh.shipments").fetchall()
os.kill(os.getpid(), 9)
"""


def check_pin_expiry(start_cluster, restarts_leader):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--lease-ttl", LEASE_TTL_SECONDS)
    cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    subprocess.run([sys.executable, "-c", CLIENT], env=cluster.environment)
    assert "user:" in cluster.run_command("pins").stdout
    deadline = time.monotonic() + 2.5 * LEASE_TTL_SECONDS
    while time.monotonic() < deadline:
        time.sleep(LEASE_TTL_SECONDS / 2)
        pid = wait_until(lambda: find_member(cluster, restarts_leader))["pid"]
        os.killpg(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: get_process_state(pid) in "XZ")
        cluster.start_processes()
    assert "user:" not in cluster.run_command("pins").stdout


def test_dead_pin_expires_across_leader_restarts(start_cluster):
    check_pin_expiry(start_cluster, restarts_leader=True)


def test_dead_pin_expires_across_follower_restarts_control(start_cluster):
    check_pin_expiry(start_cluster, restarts_leader=False)
