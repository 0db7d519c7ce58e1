"""Without a token or a file of the data directory, another local user can neither read nor change the catalog."""

import json
import os
import subprocess

import psutil
import pytest

from harness.cluster import REPOSITORY_ROOT
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.hosts import RevertibleDeployment
from harness.stored_databases import run_stored_cluster
from harness.tables import load_batch, make_expected_batches, read_batches

NOBODY_ID = 65534


def run_etcdctl(address, *arguments):
    """Runs as the user nobody if the test runs as root. The descriptor spares that user access to the checkout."""
    identity = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": []} if os.getuid() == 0 else {}
    with (REPOSITORY_ROOT / "build/env/bin/etcdctl").open("rb") as program:
        command = [f"/proc/self/fd/{program.fileno()}", f"--endpoints={address}", "--command-timeout=3s", *arguments]
        return subprocess.run(command, env={}, cwd="/", capture_output=True, pass_fds=[program.fileno()], **identity)


def check_catalog(cluster, config_path, arguments):
    load_batch(cluster, 1, table_name="salaries")
    cluster.run_command("token", "create", "alice", "--tables", "salaries")
    result = run_etcdctl(json.loads(config_path.read_text())["catalog"]["endpoints"][0], *arguments)
    assert result.returncode != 0, result.stdout
    assert b"deadline exceeded" in result.stderr, result.stderr


CALLS = pytest.mark.parametrize(
    "arguments", [("get", "--prefix", "tokens/"), ("put", "test_key", "1")], ids=["get", "put"]
)


def check_sockets(cluster):
    """Holds also for a test that cannot change its user, and for a data directory that others can enter."""
    for process in cluster.state["processes"]:
        if process["role"] == "catalog":
            assert process["address"].startswith("unix://")
            (etcd,) = psutil.Process(process["pid"]).children()
            assert etcd.net_connections("inet") == []
    paths = [path for path in cluster.data_directory.iterdir() if path.is_socket()]
    assert [path.stat().st_mode & 0o077 for path in paths] == [0] * 6


@pytest.mark.skipif(os.getuid() != 0, reason="only root can run etcdctl as another user")
@CALLS
def test_catalog_of_local_cluster_refuses_other_user(start_cluster, arguments):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    check_catalog(cluster, cluster.data_directory / "coordinator-0/config.json", arguments)


def test_catalog_of_local_cluster_has_only_private_sockets(start_cluster):
    previous_umask = os.umask(0)
    try:
        check_sockets(start_cluster(*ONE_WORKER_OPTIONS))
    finally:
        os.umask(previous_umask)


def test_directory_of_previous_release_gets_private_sockets(tmp_path):
    directory = tmp_path / ("longer than a socket address % " * 4).strip()
    directory.mkdir()
    with run_stored_cluster("ad3ebeb_batches", directory) as cluster:
        check_sockets(cluster)
        load_batch(cluster, 1)
        assert read_batches(cluster) == make_expected_batches(1)
        assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.plain") == [(72,)]


@CALLS
def test_catalog_of_deployment_refuses_other_user_control(tmp_path, arguments):
    with RevertibleDeployment(tmp_path) as deployment:
        (host,) = deployment.add_hosts(["catalog", "object_store", "coordinator", "worker"])
        deployment.start_hosts(host)
        check_catalog(deployment, deployment.get_config_path(host), arguments)
