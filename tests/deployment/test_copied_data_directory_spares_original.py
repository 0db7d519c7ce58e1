"""Commands on a copy of a local cluster's data directory do not affect the original cluster."""

import subprocess

from harness.cluster import create_cluster
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows


def check_copy(start_cluster, tmp_path, is_running):
    original, copy = start_cluster(*ONE_WORKER_OPTIONS), create_cluster(tmp_path)
    append_rows(original, "shipments", 0, 100)
    if not is_running:
        original.stop_processes()
    subprocess.run(["cp", "-a", original.data_directory, copy.data_directory], check=True)
    original.start_processes()
    try:
        if copy.run_command("cluster", "up", "--data-dir", copy.data_directory, check=False).returncode == 0:
            copy.start_processes()
            copy.run_command("load", "shipments", "--replace-where", "n >= 10")
        assert fetch_shell_rows(original, "SELECT count(*) FROM wh.shipments") == [(100,)]
    finally:
        copy.stop_processes()
    original.run_command("cluster", "status", "--data-dir", original.data_directory)


def test_copy_of_running_cluster_leaves_original(start_cluster, tmp_path):
    check_copy(start_cluster, tmp_path, is_running=True)


def test_copy_of_stopped_cluster_leaves_original_control(start_cluster, tmp_path):
    check_copy(start_cluster, tmp_path, is_running=False)
