"""With two workers, a rewrite that fails on the one without the object store fails over to the other (F6)."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT
from harness.metrics import fetch_metrics

SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}, "maintenance": {"is_disabled": True}}
CORRECTION_COUNT = 16  # Each starts on a random worker.
# The first failover must complete while a later correction still waits for the same worker.
START_INTERVAL_SECONDS = 0.7


def count_unavailable_calls(coordinator):
    metrics = fetch_metrics(coordinator.processes[0]["metrics_address"])
    return sum(
        value for name, value in metrics.items() if name.startswith("splitplan_calls_total") and "UNAVAILABLE" in name
    )


def run_corrections(directory, worker_count):
    """Runs in the testbed's namespaces. Prints the number of failed calls and each correction's duration as JSON."""
    role_lists = [["catalog"], ["object_store"], *[["worker"]] * worker_count, ["coordinator"]]
    _, store, cut_worker, *_, coordinator = start_testbed(directory / "logs", settings=SETTINGS, role_lists=role_lists)
    for index in range(CORRECTION_COUNT):
        coordinator.load_query(f"t{index}", "SELECT range AS id FROM range(1000)", "--create")

    def run_correction(index):
        time.sleep(index * START_INTERVAL_SECONDS)
        start_time = time.monotonic()
        coordinator.run_command("load", f"t{index}", "--replace-where", "id = 1")
        return round(time.monotonic() - start_time)

    initial_call_count = count_unavailable_calls(coordinator)
    address_pairs = [(store.name, cut_worker.name), (cut_worker.name, store.name)]
    with drop_packets(address_pairs), ThreadPoolExecutor(CORRECTION_COUNT) as executor:
        durations = list(executor.map(run_correction, range(CORRECTION_COUNT)))
    print(json.dumps([count_unavailable_calls(coordinator) - initial_call_count, durations]))


@pytest.mark.parametrize("worker_count", [2, pytest.param(3, id="control")])
def test_concurrent_corrections_fail_over_to_the_healthy_worker(tmp_path, worker_count):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    command = [sys.executable, __file__, tmp_path, str(worker_count)]
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=600).stdout
    failed_call_count, durations = json.loads(output)
    print(f"failed_call_count={failed_call_count} durations={durations}")
    assert failed_call_count == 0


if __name__ == "__main__":
    run_corrections(Path(sys.argv[1]), int(sys.argv[2]))
