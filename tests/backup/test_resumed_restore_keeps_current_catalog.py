"""A `catalog restore` that resumes after another one has finished leaves the current catalog intact."""

import shutil
import signal
import subprocess
from pathlib import Path

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path
from harness.tables import append_rows


def is_process_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def check_restores(start_cluster, signal_number):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "shipments", 0, 30)
    kill_role(cluster, "catalog")
    for directory in cluster.data_directory.glob("catalog-?"):
        shutil.rmtree(directory)
    # `cluster up` returns only after the restore.
    launcher = subprocess.Popen(
        [BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory], env=cluster.environment
    )
    arguments = ("catalog", "restore", "--config", get_config_path(cluster))
    environment = {**cluster.environment, "SPLITPLAN_PAUSE_AT": "restore.before_listing"}
    first_restore = subprocess.Popen([BINARY_PATH, *arguments], env=environment)
    try:
        wait_until(lambda: is_process_stopped(first_restore.pid))
        cluster.run_command(*arguments)
        launcher.wait(120)
        cluster.start_processes()
        append_rows(cluster, "shipments", 30, 40)
        first_restore.send_signal(signal_number)
        first_restore.wait(60)
    finally:
        first_restore.kill()
        launcher.kill()
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(40,)]


def test_resumed_restore_keeps_catalog(start_cluster):
    check_restores(start_cluster, signal.SIGCONT)


def test_killed_restore_keeps_catalog_control(start_cluster):
    check_restores(start_cluster, signal.SIGKILL)
