"""Scrapes a node's Prometheus endpoint."""

import http.client
from contextlib import closing


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns each sample's value by its name and labels."""
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}
