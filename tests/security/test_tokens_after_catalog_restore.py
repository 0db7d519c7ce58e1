"""After `catalog restore` only the root token works, and a revocation is permanent."""

import json
import shutil
import subprocess

import pytest

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import copy_catalog_directories
from harness.commands import fetch_shell_rows, run_sql
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path
from harness.tables import append_rows


def restore_catalog(cluster):
    """`cluster up` returns only after the restore, because the coordinator refuses calls until then."""
    command = [BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory]
    log_path = cluster.data_directory / "logs/coordinator-0.log"
    with subprocess.Popen(command, env=cluster.environment) as launcher:
        wait_until(lambda: "catalog restore" in log_path.read_text())
        cluster.run_command("catalog", "restore", "--config", get_config_path(cluster))
    assert launcher.returncode == 0
    cluster.start_processes()


def change_token_and_restore(cluster, change, uses_old_disks):
    """Returns the result of a query with a token that lost its access before the catalog was restored."""
    append_rows(cluster, "salaries", 0, 10)
    record = json.loads(cluster.run_command("token", "create", "former_employee", "--tables", "salaries").stdout)
    cluster.stop_processes()
    copy_catalog_directories(cluster.data_directory, cluster.directory / "old_disks")
    cluster.start_processes()
    cluster.run_command("token", change[0], record["token_id"], *change[1:])
    wait_until(lambda: run_sql(cluster, "SELECT sum(n) FROM wh.salaries", record["token"]).returncode != 0)
    append_rows(cluster, "salaries", 10, 20)
    cluster.stop_processes()
    if uses_old_disks:
        copy_catalog_directories(cluster.directory / "old_disks", cluster.data_directory)
    else:
        for directory in cluster.data_directory.glob("catalog-?"):
            shutil.rmtree(directory)
    restore_catalog(cluster)
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.salaries") == [(20,)]
    return run_sql(cluster, "SELECT sum(n) FROM wh.salaries", record["token"])


@pytest.mark.parametrize("change", [("revoke",), ("ungrant", "salaries")], ids=lambda change: change[0])
def test_token_stays_refused_after_restore_of_outdated_catalog(start_cluster, change):
    result = change_token_and_restore(start_cluster(*ONE_WORKER_OPTIONS), change, uses_old_disks=True)
    assert "UNAUTHENTICATED" in result.stderr, f"the token read {result.stdout}"


def test_token_stays_refused_after_restore_of_empty_catalog_control(start_cluster):
    result = change_token_and_restore(start_cluster(*ONE_WORKER_OPTIONS), ("revoke",), uses_old_disks=False)
    assert "UNAUTHENTICATED" in result.stderr, f"the token read {result.stdout}"


def test_token_stays_refused_after_restart_on_old_disks_without_commit(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "salaries", 0, 10)
    record = json.loads(cluster.run_command("token", "create", "former_employee", "--tables", "salaries").stdout)
    cluster.stop_processes()
    copy_catalog_directories(cluster.data_directory, cluster.directory / "old_disks")
    cluster.start_processes()
    cluster.run_command("token", "revoke", record["token_id"])
    cluster.stop_processes()
    copy_catalog_directories(cluster.directory / "old_disks", cluster.data_directory)
    cluster.start_processes()
    result = run_sql(cluster, "SELECT sum(n) FROM wh.salaries", record["token"])
    assert result.returncode != 0, f"the token read {result.stdout}"
