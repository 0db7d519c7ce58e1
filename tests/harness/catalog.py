"""Inspects and changes a local cluster's catalog with etcdctl."""

import json
import math
import subprocess
from base64 import b64decode
from itertools import pairwise

from harness.cluster import BUILD_DIRECTORY, LocalCluster, wait_until


def run_etcdctl(cluster: LocalCluster, member_name: str, *arguments: str) -> str | None:
    """Returns the output, or None on failure."""
    address = next(process["address"] for process in cluster.processes if process["name"] == member_name)
    command = [BUILD_DIRECTORY / "libexec" / "etcdctl", "--endpoints", address, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.stdout.strip() if result.returncode == 0 else None


def read_catalog(cluster: LocalCluster, *arguments: str) -> str:
    return wait_until(lambda: run_etcdctl(cluster, "catalog-0", "--write-out=json", *arguments) or "")


def list_leases(cluster: LocalCluster, holder_prefix: str) -> list[str]:
    """Returns the hexadecimal lease ids of the pins and writers whose holder starts with `holder_prefix`."""
    entries = json.loads(read_catalog(cluster, "get", "--prefix", "database/"))["kvs"]
    return [
        f"{entry['lease']:x}"
        for entry in entries
        if "lease" in entry and b64decode(entry["value"]).startswith(holder_prefix.encode())
    ]


def expire_coordinator_leases(cluster: LocalCluster) -> None:
    """Replaces a wait for the lease TTL of a killed coordinator. The running ones take new leases."""
    for lease_id in list_leases(cluster, "node:"):
        run_etcdctl(cluster, "catalog-0", "lease", "revoke", lease_id)


def wait_for_client_lease_renewals(cluster: LocalCluster, renewal_count: int) -> None:
    """Returns once the remaining time of the only client lease has increased `renewal_count` times."""
    (lease_id,) = list_leases(cluster, "user:")
    remaining_seconds = [math.inf]

    def count_renewals() -> int:
        remaining_seconds.append(json.loads(read_catalog(cluster, "lease", "timetolive", lease_id))["ttl"])
        return sum(later > earlier for earlier, later in pairwise(remaining_seconds))

    wait_until(lambda: count_renewals() >= renewal_count)
