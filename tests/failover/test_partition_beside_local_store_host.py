"""F6: a coordinator whose only reachable object_store host has no quorum closes its health port."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT, wait_until

ROLE_LISTS = [
    ["catalog", "worker", "coordinator"],
    ["object_store"],
    ["object_store"],
    ["coordinator", "object_store"],
]
SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}}
CLOSE_MESSAGE = "closing health_address"
TIMEOUT_SECONDS = 30  # Twice the time in which the loss of every object_store host is detected.


def has_closed_health_port(directory):
    return any(CLOSE_MESSAGE in path.read_text() for path in (directory / "logs").glob("coordinator*.log"))


def run_partition(directory):
    """Runs in the testbed's namespaces."""
    _, *stores, cut_host = start_testbed(directory / "logs", settings=SETTINGS, role_lists=ROLE_LISTS)
    address_pairs = [(store.name, cut_host.name) for store in stores]
    with drop_packets([*address_pairs, *(pair[::-1] for pair in address_pairs)]), suppress(TimeoutError):
        wait_until(lambda: has_closed_health_port(directory), TIMEOUT_SECONDS)


@pytest.mark.xfail(reason="local_store_host_hides_partition", strict=True, raises=AssertionError)
def test_coordinator_beside_a_store_host_without_quorum_closes_its_health_port(tmp_path):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    subprocess.run([sys.executable, __file__, tmp_path], env=environment, check=True, timeout=600)
    assert has_closed_health_port(tmp_path)


if __name__ == "__main__":
    run_partition(Path(sys.argv[1]))
