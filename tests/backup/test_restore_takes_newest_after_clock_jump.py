"""`backup restore` without --backup-id must restore the last backup, also after a clock jump (O9, O10, B2)."""

import json

from fault.shim import build_shim, create_control_file
from harness.configuration import start_small_cluster
from harness.queries import fetch_rows


def create_backup(cluster, directory, **variables):
    cluster.environment.update(variables)
    config_path = cluster.data_directory / "coordinator-0" / "config.json"
    output = cluster.run_command("backup", "create", "--directory", directory, "--config", config_path).stdout
    for name in variables:
        del cluster.environment[name]
    return json.loads(output)["backup_id"]


def check_restored_rows(start_cluster, tmp_path, clock_offset_seconds):
    build_shim(tmp_path / "shim.so")
    control = create_control_file(tmp_path / "control")
    control.clock_offset_seconds = clock_offset_seconds
    directory = tmp_path / "backups"
    source = start_small_cluster(start_cluster)
    source.create_table("shipments", "SELECT 1 AS id")
    create_backup(source, directory, LD_PRELOAD=str(tmp_path / "shim.so"), FAULT_CONTROL_FILE=str(tmp_path / "control"))
    source.create_table("shipments", "SELECT 2 AS id")
    create_backup(source, directory)
    source.stop_processes()

    target = start_small_cluster(start_cluster)
    config_path = target.data_directory / "coordinator-0" / "config.json"
    target.run_command("backup", "restore", "--directory", directory, "--config", config_path)
    assert fetch_rows(target, "SELECT id FROM wh.shipments ORDER BY id") == [(1,), (2,)]


def test_last_backup_is_restored_after_clock_jump(start_cluster, tmp_path):
    check_restored_rows(start_cluster, tmp_path, clock_offset_seconds=30 * 86400)


def test_last_backup_is_restored_control(start_cluster, tmp_path):
    check_restored_rows(start_cluster, tmp_path, clock_offset_seconds=0)
