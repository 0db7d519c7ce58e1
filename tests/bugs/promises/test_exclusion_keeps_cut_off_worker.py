"""With two workers, a shuffle uses the healthy one if the other reaches neither it nor the object store (F6)."""

import json
import os
import subprocess
import sys
from pathlib import Path

import duckdb
import pytest

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT

ROLE_LISTS = [["catalog"], ["object_store"], ["worker"], ["worker"], ["coordinator"]]
SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}, "maintenance": {"is_disabled": True}}
SHUFFLE_SQL = "SELECT count(*) FROM (SELECT v, count(*) AS row_count FROM wh.t GROUP BY v) WHERE row_count = 2"


def run_query(directory, cut_worker_index):
    """Runs in the testbed's namespaces. Prints the query's result or error as JSON."""
    _, store, *workers, coordinator = start_testbed(directory / "logs", settings=SETTINGS, role_lists=ROLE_LISTS)
    cut_worker = workers.pop(cut_worker_index)
    address_pairs = [(peer.name, cut_worker.name) for peer in (store, *workers)]
    with drop_packets([*address_pairs, *(pair[::-1] for pair in address_pairs)]):
        coordinator.load_query("t", "SELECT hash(range // 2) AS v FROM range(2000000)", "--create")
        try:
            result = coordinator.connect_client(threads=1).execute(SHUFFLE_SQL).fetchone()[0]
        except duckdb.Error as error:
            result = str(error)
    print(json.dumps(result))


@pytest.mark.parametrize("cut_worker_index", [0, pytest.param(1, id="control")])
def test_shuffle_runs_on_the_worker_that_reaches_the_object_store(tmp_path, cut_worker_index):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    command = [sys.executable, __file__, tmp_path, str(cut_worker_index)]
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=600).stdout
    assert json.loads(output) == 1000000


if __name__ == "__main__":
    run_query(Path(sys.argv[1]), int(sys.argv[2]))
