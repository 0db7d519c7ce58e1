"""A load that `backup restore` interrupts, and that is then repeated and acknowledged, has its rows in the table."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path
from harness.tables import append_rows


def is_process_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def restore_beside_load(start_cluster, resumes_during_restore):
    """The writer keeps sending its batches to the new cluster, whose coordinator stalls once in a commit."""
    source, target = start_cluster(*ONE_WORKER_OPTIONS), start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(source, "shipments", 0, 100)
    append_rows(source, "shipments", 100, 200)
    location = ("--directory", source.directory / "backups")
    source.run_command("backup", "create", *location, "--config", get_config_path(source))

    kill_role(target, "coordinator")
    target.environment["SPLITPLAN_PAUSE_AT"] = "commit.before_swap"
    target.start_processes()
    del target.environment["SPLITPLAN_PAUSE_AT"]
    (coordinator_pid,) = target.list_pids("coordinator")
    path = target.directory / "batch.csv"
    path.write_text("n\n" + "".join(f"{n}\n" for n in range(200, 300)))
    load_arguments = ("load", "shipments", path, "--create", "--batch-id", "batch-3")
    load = subprocess.Popen([BINARY_PATH, *load_arguments], env=target.environment)
    restore = None
    try:
        wait_until(lambda: is_process_stopped(coordinator_pid))
        command = [BINARY_PATH, "backup", "restore", *location, "--config", get_config_path(target)]
        restore = subprocess.Popen(
            command, env={**target.environment, "SPLITPLAN_PAUSE_AT": "backup.before_restored_head"}
        )
        wait_until(lambda: is_process_stopped(restore.pid))
        if resumes_during_restore:
            os.kill(coordinator_pid, signal.SIGCONT)
            log_path = target.data_directory / "logs/coordinator-0.log"
            wait_until(lambda: "was fenced" in log_path.read_text())
            time.sleep(1)
        restore.send_signal(signal.SIGCONT)
        assert restore.wait(60) == 0
    finally:
        os.kill(coordinator_pid, signal.SIGCONT)
        if restore and restore.poll() is None:
            restore.kill()
        load.wait(120)
    assert json.loads(target.run_command(*load_arguments).stdout)["row_count"] == 100
    assert fetch_shell_rows(target, "SELECT count(*), max(n) FROM wh.shipments") == [(300, 299)]


def test_acknowledged_load_has_its_rows_after_restore(start_cluster):
    restore_beside_load(start_cluster, resumes_during_restore=True)


def test_acknowledged_load_has_its_rows_after_restore_control(start_cluster):
    restore_beside_load(start_cluster, resumes_during_restore=False)
