"""A pin that its client renews must survive a pause of one catalog member (B7, S1, F10)."""

import os
import signal
import time

import duckdb

from harness.cluster import wait_until
from harness.cluster_faults import find_member
from harness.configuration import TWO_WORKER_OPTIONS

LEASE_TTL_SECONDS = int(os.environ.get("LEASE_TTL_SECONDS", 10))  # The default of 60 gives the same result.
SESSION_COUNT = 60
QUERY = "SELECT sum(id) FROM wh.shipments"


def list_errors(sessions):
    errors = []
    for session in sessions:
        try:
            assert session.execute(QUERY).fetchall() == [(499500,)]
        except duckdb.Error as error:
            errors.append(str(error))
    return errors


def check_blocks_across_pauses(start_cluster, pauses_leader, round_count):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--lease-ttl", LEASE_TTL_SECONDS)
    cluster.create_table("shipments", "SELECT range AS id FROM range(1000)")
    connection = cluster.connect()
    sessions = [connection.cursor().execute("BEGIN") for _ in range(SESSION_COUNT)]
    assert list_errors(sessions) == []
    for _ in range(round_count):
        member = wait_until(lambda: find_member(cluster, pauses_leader))
        os.killpg(member["pid"], signal.SIGSTOP)
        try:
            time.sleep(LEASE_TTL_SECONDS + 2)
            assert list_errors(sessions) == [], "during the pause, while the other two members serve"
        finally:
            os.killpg(member["pid"], signal.SIGCONT)
        time.sleep(2)
        errors = list_errors(sessions)
        assert not errors, f"after the pause, {len(errors)} of {SESSION_COUNT} blocks failed: {errors[0]}"


def test_pins_survive_a_paused_leader(start_cluster):
    check_blocks_across_pauses(start_cluster, pauses_leader=True, round_count=8)


def test_pins_survive_a_paused_follower_control(start_cluster):
    check_blocks_across_pauses(start_cluster, pauses_leader=False, round_count=3)
