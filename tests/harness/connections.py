"""Counts the connections between the processes of a local cluster."""

import psutil

from harness.cluster import LocalCluster


def count_called_workers(cluster: LocalCluster, role: str) -> list[int]:
    """Returns, for each process of `role`, the number of workers to which it has opened a connection."""
    sockets = psutil.net_connections("tcp")
    worker_pids = cluster.list_pids("worker")
    worker_ports = {
        entry.laddr.port for entry in sockets if entry.laddr and entry.pid in worker_pids and not entry.raddr
    }
    return [
        len({entry.raddr.port for entry in sockets if entry.pid == pid and entry.raddr} & worker_ports)
        for pid in cluster.list_pids(role)
    ]
