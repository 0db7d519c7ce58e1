"""A shuffle uses the only healthy worker if the others reach neither it nor the object store (F6)."""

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

SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}, "maintenance": {"is_disabled": True}}
SHUFFLE_SQL = "SELECT count(*) FROM (SELECT v, count(*) AS row_count FROM wh.t GROUP BY v) WHERE row_count = 2"


def run_query(directory, worker_count, healthy_worker_index):
    """Runs in the testbed's namespaces. Prints the query's result or error as JSON."""
    role_lists = [["catalog"], ["object_store"], *[["worker"]] * worker_count, ["coordinator"]]
    _, store, *workers, coordinator = start_testbed(directory / "logs", settings=SETTINGS, role_lists=role_lists)
    healthy_worker = workers.pop(healthy_worker_index)
    address_pairs = [(peer.name, cut_worker.name) for peer in (store, healthy_worker) for cut_worker in workers]
    with drop_packets([*address_pairs, *(pair[::-1] for pair in address_pairs)]):
        coordinator.load_query("t", "SELECT hash(range // 2) AS v FROM range(2000000)", "--create")
        try:
            result = coordinator.connect_client(threads=1).execute(SHUFFLE_SQL).fetchone()[0]
        except duckdb.Error as error:
            result = str(error)
    print(json.dumps(result))


@pytest.mark.parametrize(
    ("worker_count", "healthy_worker_index"), [(2, 1), pytest.param(2, 0, id="control"), (3, 0), (3, 2)]
)
def test_shuffle_runs_on_the_worker_that_reaches_the_object_store(tmp_path, worker_count, healthy_worker_index):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    command = [sys.executable, __file__, tmp_path, str(worker_count), str(healthy_worker_index)]
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=600).stdout
    assert json.loads(output) == 1000000


if __name__ == "__main__":
    run_query(Path(sys.argv[1]), *map(int, sys.argv[2:]))
