"""A `cluster up --load-balancer` that fails must not prevent later starts of the cluster (O1, O2)."""

import os
import shutil

from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows


def remove_haproxy_from_path(cluster):
    directories = cluster.environment["PATH"].split(os.pathsep)
    cluster.environment["PATH"] = os.pathsep.join(
        path for path in directories if not shutil.which("haproxy", path=path)
    )


def assert_cluster_restarts(cluster):
    cluster.run_command("cluster", "down", "--data-dir", cluster.data_directory)
    cluster.start_processes()
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.numbers") == [(3,)]


def test_cluster_restarts_after_refused_load_balancer(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "numbers", 0, 3)
    remove_haproxy_from_path(cluster)
    result = cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, "--load-balancer", check=False)
    assert result.returncode == 1
    assert "haproxy" in result.stderr
    assert_cluster_restarts(cluster)


def test_control_restart_without_the_option(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "numbers", 0, 3)
    remove_haproxy_from_path(cluster)
    assert_cluster_restarts(cluster)
