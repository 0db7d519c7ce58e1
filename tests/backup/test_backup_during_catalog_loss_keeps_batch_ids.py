"""A backup that `backup create` acknowledges restores the batch ids (O10, D3)."""

import shutil
import signal
import subprocess

import psutil

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path
from harness.tables import append_rows


def check_repeated_batch(start_cluster, backup_directory, erases_catalog):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "numbers", 0, 10, "--batch-id", "first")
    append_rows(cluster, "numbers", 10, 20, "--batch-id", "second")
    location = ("--directory", backup_directory)
    command = [BINARY_PATH, "backup", "create", *location, "--config", get_config_path(cluster)]
    # The pause stands for the copy of a large database.
    with subprocess.Popen(command, env={**cluster.environment, "SPLITPLAN_PAUSE_AT": "backup.before_copy"}) as backup:
        wait_until(lambda: psutil.Process(backup.pid).status() == psutil.STATUS_STOPPED)
        kill_role(cluster, "catalog")
        for path in cluster.data_directory.glob("catalog-?") if erases_catalog else ():
            shutil.rmtree(path)
        # With an empty catalog, `cluster up` returns only after the restore.
        with subprocess.Popen([BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory]):
            backup.send_signal(signal.SIGCONT)
            backup.wait(timeout=120)
            cluster.run_command("catalog", "restore", "--config", get_config_path(cluster), check=False)
    if backup.returncode != 0 and erases_catalog:
        return

    new_cluster = start_cluster(*ONE_WORKER_OPTIONS)
    new_cluster.run_command("backup", "restore", *location, "--config", get_config_path(new_cluster))
    append_rows(new_cluster, "numbers", 0, 10, "--batch-id", "first")
    assert fetch_shell_rows(new_cluster, "SELECT count(*) FROM wh.numbers") == [(20,)]


def test_catalog_erased_during_backup(start_cluster, tmp_path):
    check_repeated_batch(start_cluster, tmp_path, erases_catalog=True)


def test_catalog_restarted_during_backup_control(start_cluster, tmp_path):
    check_repeated_batch(start_cluster, tmp_path, erases_catalog=False)
