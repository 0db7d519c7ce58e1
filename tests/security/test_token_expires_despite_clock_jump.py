"""`token expire` ends a token on every coordinator within 2 s, also under a clock jump (O16, F2)."""

import json
import time

import pytest

from harness.cluster_faults import restart_with_adjustable_clock
from harness.configuration import TWO_WORKER_OPTIONS

PROPAGATION_SECONDS = 2  # The bound in docs/security.md.


def check_expiry(start_cluster, offset_during_command, offset_after_command):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    set_clock_offset = restart_with_adjustable_clock(cluster, "coordinator-0")
    cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    created = json.loads(cluster.run_command("token", "create", "alice", "--tables", "shipments").stdout)
    client = cluster.connect(created["token"])
    set_clock_offset(offset_during_command)
    cluster.run_command("token", "expire", created["token_id"])
    set_clock_offset(offset_after_command)
    time.sleep(PROPAGATION_SECONDS + 1)
    with pytest.raises(Exception, match="UNAUTHENTICATED"):
        client.execute("SELECT sum(id) FROM wh.shipments").fetchall()


@pytest.mark.parametrize("offset_seconds", [3600, 30 * 86400])
def test_token_expired_under_a_fast_clock_is_refused_after_its_correction(start_cluster, offset_seconds):
    check_expiry(start_cluster, offset_during_command=offset_seconds, offset_after_command=0)


def test_expired_token_is_refused_under_a_slow_clock(start_cluster):
    check_expiry(start_cluster, offset_during_command=0, offset_after_command=-3600)


def test_expired_token_is_refused_without_a_clock_jump_control(start_cluster):
    check_expiry(start_cluster, offset_during_command=0, offset_after_command=0)
