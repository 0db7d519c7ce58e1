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


@pytest.fixture
def config(cluster):
    return json.loads((cluster.data_directory / "coordinator-0" / "config.json").read_text())


def count_open_ports(config):
    def is_port_open(address):
        host, port = address.split(":")
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    return sum(is_port_open(config["coordinator"][name]) for name in ("client_address", "health_address"))


def read_facts(cluster, endpoint):
    with connect_warehouse(endpoint, cluster.token, threads=1) as client:
        return client.execute("FROM wh.facts").fetchall()


def test_coordinator_keeps_its_queries_while_no_coordinator_reaches_the_catalog(cluster, config):
    def count_probes():
        metrics = fetch_metrics(config["metrics_address"]).items()
        return sum(value for name, value in metrics if "calls_total" in name and "ProbeCatalog" in name)

    with ThreadPoolExecutor(1) as executor:
        try:
            for pid in cluster.list_pids("catalog"):
                os.killpg(pid, signal.SIGSTOP)
            rows = executor.submit(read_facts, cluster, cluster.endpoint)
            initial_count = count_probes()
            wait_until(lambda: count_probes() >= initial_count + 3)
            for path in cluster.data_directory.glob("coordinator-*/config.json"):
                assert count_open_ports(json.loads(path.read_text())) == 2
        finally:
            for pid in cluster.list_pids("catalog"):
                os.killpg(pid, signal.SIGCONT)
        assert rows.result() == [(42,)]


def test_partitioned_coordinator_closes_its_ports_until_the_partition_ends(cluster, config, tmp_path):
    cluster.kill_process("coordinator-0")
    with CountingProxy(config["catalog"]["endpoints"][0]) as proxy:
        config["catalog"]["endpoints"] = [proxy.endpoint]
        (tmp_path / "config.json").write_text(json.dumps(config))
        address = config["coordinator"]["client_address"]
        with subprocess.Popen([BINARY_PATH, "coordinator", "--config", tmp_path / "config.json"]) as coordinator:
            try:
                wait_until(lambda: count_open_ports(config) == 2)
                assert read_facts(cluster, address) == [(42,)]
                proxy.is_forwarding.clear()
                assert read_facts(cluster, cluster.endpoint) == [(42,)]
                wait_until(lambda: count_open_ports(config) == 0)
                proxy.is_forwarding.set()
                wait_until(lambda: count_open_ports(config) == 2)
                assert read_facts(cluster, address) == [(42,)]
            finally:
                coordinator.kill()
    cluster.start_processes()
