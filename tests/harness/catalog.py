"""Inspects and changes a local cluster's catalog with etcdctl."""

import json
import math
import subprocess
from base64 import b64decode
from itertools import pairwise

from harness.cluster import BUILD_DIRECTORY, LocalCluster, wait_until

# Clients renew 4 or 5 times per TTL, so the last of these renewals comes at least 1.4 TTLs after the grant.
OBSERVED_RENEWAL_COUNT = 7


def run_etcdctl(cluster: LocalCluster, member_name: str, *arguments: str) -> str | None:
    """Returns the output, or None on failure."""
    address = next(process["address"] for process in cluster.processes if process["name"] == member_name)
    return run_etcdctl_at(address, *arguments)


def run_etcdctl_at(address: str, *arguments: str) -> str | None:
    directory = None
    if address.startswith("unix://"):  # The whole path can exceed the limit of a socket address.
        directory, _, name = address.removeprefix("unix://").rpartition("/")
        address = f"unix://{name}"
    command = [str(BUILD_DIRECTORY / "libexec" / "etcdctl"), "--endpoints", address, *arguments]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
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


def read_lease(cluster: LocalCluster, lease_id: str) -> dict[str, int]:
    """A lease that has ended has "ttl" -1 and "granted-ttl" 0."""
    return dict(json.loads(read_catalog(cluster, "lease", "timetolive", lease_id)))


def expire_coordinator_leases(cluster: LocalCluster, lease_ttl_seconds: int) -> None:
    """Replaces a wait for the lease TTL of a killed coordinator. The running ones take new leases."""
    for lease_id in list_leases(cluster, "node:"):
        timers = json.loads(read_catalog(cluster, "get", f"pin_timers/{lease_id:0>16}")).get("kvs")
        if timers:
            assert int(b64decode(timers[0]["value"]).split()[0]) <= 1000 * lease_ttl_seconds
        else:
            assert read_lease(cluster, lease_id)["granted-ttl"] <= lease_ttl_seconds
        run_etcdctl(cluster, "catalog-0", "lease", "revoke", lease_id)


def wait_for_client_lease_renewals(cluster: LocalCluster) -> None:
    """Returns once the remaining time of the only client lease has increased OBSERVED_RENEWAL_COUNT times."""
    (lease_id,) = list_leases(cluster, "user:")
    remaining_seconds = [math.inf]

    def count_renewals() -> int:
        remaining_seconds.append(read_lease(cluster, lease_id)["ttl"])
        assert remaining_seconds[-1] >= 0, f"lease_id={lease_id} expired"
        return sum(later > earlier for earlier, later in pairwise(remaining_seconds))

    wait_until(lambda: count_renewals() >= OBSERVED_RENEWAL_COUNT, timeout_seconds=180)
