"""A coordinator stops serving clients only while it alone cannot reach the catalog."""

import json
import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import BINARY_PATH, connect_warehouse, run_cluster, wait_until
from harness.metrics import fetch_metrics
from harness.proxy import CountingProxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--coordinators", 2, "--workers", 1, "--worker-threads", 1)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        running_cluster.load_query("facts", "SELECT 42 AS id", "--create")
        yield running_cluster


def read_coordinator_configs(cluster):
    return [json.loads(path.read_text()) for path in sorted(cluster.data_directory.glob("coordinator-*/config.json"))]


def count_open_ports(config):
    def is_port_open(address):
        host, port = address.split(":")
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    return sum(is_port_open(config["coordinator"][name]) for name in ("client_address", "health_address"))


def count_calls(config, method):
    metrics = fetch_metrics(config["metrics_address"]).items()
    return sum(value for name, value in metrics if "calls_total" in name and method in name)


def read_facts(cluster, endpoint):
    with connect_warehouse(endpoint, cluster.token, threads=1) as client:
        return client.execute("FROM wh.facts").fetchall()


def wait_for_peer_discovery(cluster, config, peer_config):
    """The peer receives a call once the coordinator of `config` has found it in the catalog."""
    initial_count = count_calls(peer_config, "ListQueries")
    with connect_warehouse(config["coordinator"]["client_address"], cluster.token, threads=1) as client:

        def is_peer_called():
            client.execute("FROM splitplan_queries()").fetchall()
            return count_calls(peer_config, "ListQueries") > initial_count

        wait_until(is_peer_called)


def test_coordinator_keeps_its_queries_while_no_coordinator_reaches_the_catalog(cluster):
    config, peer_config = read_coordinator_configs(cluster)
    wait_for_peer_discovery(cluster, peer_config, config)
    with ThreadPoolExecutor(1) as executor:
        try:
            for pid in cluster.list_pids("catalog"):
                os.killpg(pid, signal.SIGSTOP)
            rows = executor.submit(read_facts, cluster, cluster.endpoint)
            initial_count = count_calls(config, "CheckHealth")
            wait_until(lambda: count_calls(config, "CheckHealth") >= initial_count + 3)
            assert count_open_ports(config) == count_open_ports(peer_config) == 2
        finally:
            for pid in cluster.list_pids("catalog"):
                os.killpg(pid, signal.SIGCONT)
        assert rows.result() == [(42,)]


def test_partitioned_coordinator_closes_its_ports_until_the_partition_ends(cluster, tmp_path):
    config, peer_config = read_coordinator_configs(cluster)
    cluster.kill_process("coordinator-0")
    with CountingProxy(config["catalog"]["endpoints"][0]) as proxy:
        config["catalog"]["endpoints"] = [proxy.endpoint]
        (tmp_path / "config.json").write_text(json.dumps(config))
        address = config["coordinator"]["client_address"]
        with subprocess.Popen([BINARY_PATH, "coordinator", "--config", tmp_path / "config.json"]) as coordinator:
            try:
                wait_until(lambda: count_open_ports(config) == 2)
                assert read_facts(cluster, address) == [(42,)]
                wait_for_peer_discovery(cluster, config, peer_config)
                proxy.is_forwarding.clear()
                assert read_facts(cluster, cluster.endpoint) == [(42,)]
                wait_until(lambda: count_open_ports(config) == 0)
                proxy.is_forwarding.set()
                wait_until(lambda: count_open_ports(config) == 2)
                assert read_facts(cluster, address) == [(42,)]
            finally:
                coordinator.kill()
    cluster.start_processes()
