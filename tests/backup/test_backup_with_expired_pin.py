"""A backup whose pin expires during a stall fails with a retryable error, not with a report of lost data."""

import json
import os
import signal
import subprocess

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import kill_role
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config, get_config_path, write_json
from harness.tables import append_rows


def has_backup_pin(cluster):
    return any(pin["holder"] == "node:backup" for pin in json.loads(cluster.run_command("pins").stdout))


def stall_backup(start_cluster, runs_collection):
    """Returns the exit status and the error of a backup that stalls before it lists its objects."""
    cluster, store = start_cluster(*ONE_WORKER_OPTIONS, "--lease-ttl", 4), start_cluster(*ONE_WORKER_OPTIONS)
    kill_role(store, "coordinator")
    append_rows(cluster, "shipments", 0, 100)
    append_rows(cluster, "routes", 0, 100)
    location = ("--bucket-config", write_json(cluster.directory / "bucket.json", get_bucket_config(store)))
    command = [BINARY_PATH, "backup", "create", *location, "--config", get_config_path(cluster)]
    (store_pid,) = store.list_pids("object_store")
    os.kill(store_pid, signal.SIGSTOP)  # Holds the backup in its first request to the location.
    with subprocess.Popen(command, env=cluster.environment, text=True, stderr=subprocess.PIPE) as backup:
        try:
            wait_until(
                lambda: {"snapshot_id": 2, "holder": "node:backup"} in json.loads(cluster.run_command("pins").stdout)
            )
            backup.send_signal(signal.SIGSTOP)
            os.kill(store_pid, signal.SIGCONT)
            wait_until(lambda: not has_backup_pin(cluster))
            cluster.run_command("table", "drop", "shipments")
            if runs_collection:
                cluster.run_command("gc", "--retention", 0)
        finally:
            os.kill(store_pid, signal.SIGCONT)
            backup.send_signal(signal.SIGCONT)
        error = backup.communicate(timeout=120)[1]
    return backup.returncode, error


def test_backup_with_expired_pin_is_retryable(start_cluster):
    status, error = stall_backup(start_cluster, runs_collection=True)
    assert status in (0, 75), error


def test_backup_with_expired_pin_is_retryable_control(start_cluster):
    status, error = stall_backup(start_cluster, runs_collection=False)
    assert status in (0, 75), error
