"""Scrapes a node's Prometheus endpoint."""

import http.client
from contextlib import closing

from harness.cluster import LocalCluster


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns each sample's value by its name and labels."""
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def sum_metric(cluster: LocalCluster, role: str, sample: str) -> float:
    """Sums one sample, given by its name and labels, over the processes of `role`."""
    processes = [process for process in cluster.processes if process["role"] == role]
    return sum(fetch_metrics(process["metrics_address"]).get(sample, 0) for process in processes)


def count_coordinator_uses(cluster: LocalCluster, fast_path_name: str) -> float:
    return sum_metric(cluster, "coordinator", f'splitplan_fast_path_uses_total{{name="{fast_path_name}"}}')
