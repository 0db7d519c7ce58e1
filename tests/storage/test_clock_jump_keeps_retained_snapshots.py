"""A snapshot that was the head within retention_seconds stays readable, also after a clock jump (S5, L15)."""

import json
import time

from harness.cluster_faults import restart_with_adjustable_clock, restart_with_environment
from harness.configuration import TWO_WORKER_OPTIONS, write_settings


def check_rollback(start_cluster, tmp_path, offset_seconds):
    # The interval only shortens the test; the default is 60 s.
    settings = write_settings(tmp_path, maintenance={"collection_interval_seconds": 2})
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--settings", settings)
    set_clock_offset = restart_with_adjustable_clock(cluster, "coordinator-0")
    cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    cluster.run_command("table", "drop", "shipments")
    time.sleep(2)
    set_clock_offset(offset_seconds)
    time.sleep(10)
    set_clock_offset(0)
    cluster.run_command("table", "rollback", "shipments", "--snapshot", 1)
    assert cluster.connect().execute("SELECT sum(id) FROM wh.shipments").fetchall() == [(45,)]


def test_snapshot_is_retained_after_a_clock_jump(start_cluster, tmp_path):
    check_rollback(start_cluster, tmp_path, offset_seconds=30 * 86400)


def test_snapshot_is_retained_without_a_clock_jump_control(start_cluster, tmp_path):
    check_rollback(start_cluster, tmp_path, offset_seconds=0)


def test_snapshot_is_retained_by_a_coordinator_that_starts_with_a_wrong_clock(start_cluster):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    set_clock_offset = restart_with_adjustable_clock(cluster, "coordinator-0")
    cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    cluster.run_command("table", "drop", "shipments")
    set_clock_offset(30 * 86400)
    shim = {"LD_PRELOAD": cluster.directory / "shim.so", "FAULT_CONTROL_FILE": cluster.directory / "shim.control"}
    restart_with_environment(cluster, "coordinator-0", **{name: str(path) for name, path in shim.items()})
    assert json.loads(cluster.run_command("gc").stdout)["horizon_snapshot_id"] == 0


def test_new_coordinator_expires_old_snapshots_control(start_cluster):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    cluster.run_command("table", "drop", "shipments")
    time.sleep(10)
    restart_with_environment(cluster, "coordinator-0")
    assert json.loads(cluster.run_command("gc", "--retention", 9).stdout)["horizon_snapshot_id"] == 2


def test_snapshot_is_retained_after_a_restart_of_the_machine_with_a_wrong_clock(start_cluster):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    set_clock_offset = restart_with_adjustable_clock(cluster, "coordinator-0")
    cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    cluster.run_command("table", "drop", "shipments")
    cluster.stop_processes()
    set_clock_offset(30 * 86400)
    cluster.environment.update(
        LD_PRELOAD=str(cluster.directory / "shim.so"), FAULT_CONTROL_FILE=str(cluster.directory / "shim.control")
    )
    cluster.start_processes()
    assert json.loads(cluster.run_command("gc").stdout)["horizon_snapshot_id"] == 0
