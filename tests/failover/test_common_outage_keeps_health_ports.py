"""A coordinator closes its health port only while a peer reaches the workers and the object store and it does not."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT, wait_until

ROLE_LISTS = [["catalog"], ["object_store"], ["worker"], ["coordinator"], ["coordinator"]]
SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}}
CLOSE_MESSAGE = "closing health_address"
HEALTH_PORT = 7412
OUTAGE_SECONDS = 20  # A partition of one coordinator is detected in about 15 s.


def is_health_port_open(host):
    with socket.socket() as connection:
        return connection.connect_ex((host.name, HEALTH_PORT)) == 0


def run_partitions(directory):
    """Runs in the testbed's namespaces."""
    _, store, worker, first, second = start_testbed(directory / "logs", settings=SETTINGS, role_lists=ROLE_LISTS)

    def count_closures():
        return sum(path.read_text().count(CLOSE_MESSAGE) for path in (directory / "logs").glob("coordinator*.log"))

    with drop_packets([(store.name, first.name)]):
        for second_peer in (store, worker):
            with drop_packets([(second_peer.name, second.name)]):
                time.sleep(OUTAGE_SECONDS)
    assert count_closures() == 0

    with drop_packets([(worker.name, first.name)]):
        wait_until(lambda: count_closures() > 0 and not is_health_port_open(first), timeout_seconds=180)
    wait_until(lambda: is_health_port_open(first), timeout_seconds=180)


def test_health_port_closes_only_while_a_peer_reaches_both_roles(tmp_path):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    subprocess.run([sys.executable, __file__, tmp_path], env=environment, check=True, timeout=600)


if __name__ == "__main__":
    run_partitions(Path(sys.argv[1]))
