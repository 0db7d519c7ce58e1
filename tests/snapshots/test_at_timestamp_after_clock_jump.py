"""AT (TIMESTAMP => t) reads the last snapshot whose committed_at is not later than t, also after a clock jump (S3,
B6).
"""

import time

import pytest

from harness.cluster_faults import restart_with_adjustable_clock
from harness.configuration import TWO_WORKER_OPTIONS


def check_time_travel(start_cluster, offset_seconds):
    start_time = time.time()
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    set_clock_offset = restart_with_adjustable_clock(cluster, "coordinator-0")
    path = cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    set_clock_offset(offset_seconds)  # One commit is made while the coordinator's clock is wrong.
    cluster.run_command("load", "shipments", path)
    set_clock_offset(0)
    for _ in range(3):
        cluster.run_command("load", "shipments", path)

    connection = cluster.connect()
    times = connection.execute(
        "SELECT epoch(committed_at) FROM splitplan_snapshots('wh') ORDER BY snapshot_id"
    ).fetchall()
    assert times == sorted(times)
    assert times[0][0] >= start_time - 2
    (snapshot_id,) = connection.execute(
        "SELECT max(snapshot_id) FROM splitplan_snapshots('wh') WHERE committed_at <= now()"
    ).fetchone()
    expected = connection.execute(f"SELECT count(*) FROM wh.shipments AT (VERSION => {snapshot_id})").fetchall()
    assert expected == [(50,)]
    assert connection.execute("SELECT count(*) FROM wh.shipments AT (TIMESTAMP => now())").fetchall() == expected


@pytest.mark.parametrize("offset_seconds", [60, 3600, -3600])
def test_time_travel_after_a_clock_jump(start_cluster, offset_seconds):
    check_time_travel(start_cluster, offset_seconds)


def test_time_travel_without_a_clock_jump_control(start_cluster):
    check_time_travel(start_cluster, 0)
