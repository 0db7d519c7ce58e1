"""A cluster that is started once with the bucket of another cluster leaves that cluster intact."""

import subprocess
import time

from harness.cluster import BINARY_PATH
from harness.cluster_faults import start_unused_bucket
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config, get_config_path, write_json
from harness.tables import append_rows


def restart_other_cluster(start_cluster, tmp_path, uses_wrong_bucket):
    """Returns a cluster with 2 commits. The other cluster has 4."""
    cluster, other_bucket = start_cluster(*ONE_WORKER_OPTIONS), start_unused_bucket(start_cluster)
    settings_path = write_json(tmp_path / "settings.json", {"object_store": other_bucket})
    other = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
    for index in range(2):
        append_rows(cluster, "shipments", index, index + 1)
    for index in range(4):
        append_rows(other, "trials", index, index + 1)
    other.stop_processes()
    write_json(settings_path, {"object_store": get_bucket_config(cluster) if uses_wrong_bucket else other_bucket})
    command = [BINARY_PATH, "cluster", "up", "--data-dir", other.data_directory, "--settings", settings_path]
    with subprocess.Popen(command, env=other.environment) as launcher:
        time.sleep(15)  # With the wrong bucket, it waits for a coordinator that reports OBJECT_NOT_FOUND.
        launcher.terminate()
    other.stop_processes()
    return cluster


def assert_cluster_accepts_commits(cluster):
    try:
        for index in range(2, 6):
            append_rows(cluster, "shipments", index, index + 1, "--batch-id", index)
    except (AssertionError, RuntimeError) as error:
        restore = cluster.run_command("catalog", "restore", "--config", get_config_path(cluster), check=False)
        raise AssertionError(f"{error}\n`catalog restore` exits with {restore.returncode}: {restore.stderr}") from None
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(6,)]


def test_cluster_survives_start_of_other_cluster_on_its_bucket(start_cluster, tmp_path):
    assert_cluster_accepts_commits(restart_other_cluster(start_cluster, tmp_path, uses_wrong_bucket=True))


def test_cluster_survives_start_of_other_cluster_control(start_cluster, tmp_path):
    assert_cluster_accepts_commits(restart_other_cluster(start_cluster, tmp_path, uses_wrong_bucket=False))
