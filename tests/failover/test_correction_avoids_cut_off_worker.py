"""Corrections avoid a worker that is cut off from the object store, as queries on cached data do (F6)."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT

ROLE_LISTS = [["catalog"], *[["object_store"]] * 3, ["worker"], ["worker"], ["coordinator"]]
SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}}
CORRECTION_COUNT = 16  # Each starts on a random worker.
SLOW_SECONDS = 14  # A worker retries the object store for at least 15 s.
MAX_SLOW_COUNT = 1  # One attempt may be needed to detect the fault.


def run_corrections(directory, peer_role):
    """Runs in the testbed's namespaces. Prints the duration of each slow correction as JSON."""
    hosts = start_testbed(directory / "logs", settings=SETTINGS, role_lists=ROLE_LISTS)
    coordinator = hosts[-1]
    coordinator.load_query("t", "SELECT range AS id FROM range(1000)", "--create")
    cut_worker = next(host for host in hosts if host.role == "worker")
    address_pairs = [(peer.name, cut_worker.name) for peer in hosts if peer.role == peer_role]
    slow_durations = []
    with drop_packets([*address_pairs, *(pair[::-1] for pair in address_pairs)]):
        for row_id in range(CORRECTION_COUNT):
            start_time = time.monotonic()
            coordinator.run_command("load", "t", "--replace-where", f"id = {row_id}")
            if (duration := time.monotonic() - start_time) > SLOW_SECONDS:
                slow_durations.append(round(duration))
            if len(slow_durations) > MAX_SLOW_COUNT:
                break
    print(json.dumps(slow_durations))


def check_corrections(directory, peer_role):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    command = [sys.executable, __file__, directory, peer_role]
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=600).stdout
    slow_durations = json.loads(output)
    assert len(slow_durations) <= MAX_SLOW_COUNT


def test_corrections_avoid_a_worker_that_is_cut_off_from_the_object_store(tmp_path):
    check_corrections(tmp_path, "object_store")


def test_corrections_without_a_partition_control(tmp_path):
    check_corrections(tmp_path, "none")


if __name__ == "__main__":
    run_corrections(Path(sys.argv[1]), sys.argv[2])
