"""A restored backup accepts the batches that were committed after its snapshot."""

import json
import os
import signal
import subprocess

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.commands import fetch_shell_rows, start_command
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path, write_settings
from harness.processes import get_process_state
from harness.tables import append_rows


def has_backup_pin(cluster):
    return any(pin["holder"] == "node:backup" for pin in json.loads(cluster.run_command("pins").stdout))


def check_later_batch(start_cluster, tmp_path, expires_pin):
    settings_path = write_settings(tmp_path, maintenance={"is_disabled": True})
    cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path, "--lease-ttl", 4 if expires_pin else 600)
    append_rows(cluster, "numbers", 0, 10, "--batch-id", "first")
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT="collection.before_batch_expiry")
    coordinator_pid = get_process(cluster, "coordinator-0")["pid"]
    location = ("--directory", tmp_path / "backups")
    command = [BINARY_PATH, "backup", "create", *location, "--config", get_config_path(cluster)]
    with subprocess.Popen(command, env={**cluster.environment, "SPLITPLAN_PAUSE_AT": "backup.before_record"}) as backup:
        try:
            wait_until(lambda: get_process_state(backup.pid) == "T")
            wait_until(lambda: has_backup_pin(cluster) != expires_pin)
            append_rows(cluster, "numbers", 10, 20, "--batch-id", "second")
            append_rows(cluster, "numbers", 20, 30, "--batch-id", "third")
            # The collection stores its fingerprints, and pauses before it deletes the history in the catalog.
            with start_command(cluster, "gc", "--retention", 0, "--batch-id-retention", 0) as collection:
                try:
                    wait_until(lambda: get_process_state(coordinator_pid) == "T")
                finally:
                    collection.kill()
            backup.send_signal(signal.SIGCONT)
            backup.wait(timeout=120)
        finally:
            backup.kill()
            os.kill(coordinator_pid, signal.SIGCONT)
    if expires_pin and backup.returncode == os.EX_TEMPFAIL:
        assert json.loads(cluster.run_command("backup", "list", *location).stdout) == []
        return

    assert backup.returncode == 0
    new_cluster = start_cluster(*ONE_WORKER_OPTIONS)
    new_cluster.run_command("backup", "restore", *location, "--config", get_config_path(new_cluster))
    append_rows(new_cluster, "numbers", 10, 20, "--batch-id", "second")
    assert fetch_shell_rows(new_cluster, "SELECT count(*) FROM wh.numbers") == [(20,)]


def test_backup_with_expired_pin_has_no_later_fingerprint(start_cluster, tmp_path):
    check_later_batch(start_cluster, tmp_path, expires_pin=True)


def test_backup_with_live_pin_has_no_later_fingerprint_control(start_cluster, tmp_path):
    check_later_batch(start_cluster, tmp_path, expires_pin=False)
