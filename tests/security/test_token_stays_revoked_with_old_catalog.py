"""A token that lost its access does not regain it when the whole catalog restarts on old disks."""

import json
import shutil
import time

import pytest

from harness.cluster import BINARY_PATH, wait_until
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.processes import kill_process_groups
from harness.tables import load_batch

CHANGES = pytest.mark.parametrize("change", [("revoke",), ("ungrant", "shipments")], ids=lambda change: change[0])


def copy_catalog_directories(source_directory, destination_directory):
    for source in source_directory.glob("catalog-?"):
        shutil.rmtree(destination_directory / source.name, ignore_errors=True)
        shutil.copytree(source, destination_directory / source.name)


def check_token(cluster, change, uses_old_disks):
    """The coordinator keeps running, and no commit follows the copy of the disks."""
    load_batch(cluster, 1)
    record = json.loads(cluster.run_command("token", "create", "former_employee", "--tables", "shipments").stdout)

    def run_query():
        environment = {**cluster.environment, "SPLITPLAN_TOKEN": record["token"]}
        return run_binary(BINARY_PATH, environment, "sql", "-c", "SELECT sum(batch) FROM wh.shipments", check=False)

    assert run_query().returncode == 0
    kill_process_groups(*cluster.list_pids("catalog"))
    copy_catalog_directories(cluster.data_directory, cluster.directory / "old_disks")
    cluster.start_processes()
    cluster.run_command("token", change[0], record["token_id"], *change[1:])
    wait_until(lambda: run_query().returncode != 0)
    kill_process_groups(*cluster.list_pids("catalog"))
    if uses_old_disks:
        copy_catalog_directories(cluster.directory / "old_disks", cluster.data_directory)
    cluster.start_processes()
    time.sleep(5)
    result = run_query()
    assert result.returncode != 0, result.stdout


@CHANGES
def test_token_stays_refused_after_restart_on_old_disks(start_cluster, change):
    check_token(start_cluster(*ONE_WORKER_OPTIONS), change, uses_old_disks=True)


def test_token_stays_refused_after_restart_on_current_disks_control(start_cluster):
    check_token(start_cluster(*ONE_WORKER_OPTIONS), ("revoke",), uses_old_disks=False)
