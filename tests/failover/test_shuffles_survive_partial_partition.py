"""A query with a shuffle avoids a worker that reaches the coordinator but no other worker (F6, F3)."""

import json
import os
import subprocess
import sys
from pathlib import Path

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT

ROLE_LISTS = [["catalog", "object_store"], *[["worker"]] * 4, ["coordinator"]]
SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}}
SHUFFLE_SQL = "SELECT count(*) FROM (SELECT v, count(*) AS row_count FROM wh.t GROUP BY v) WHERE row_count = 2"
QUERY_COUNT = 2


def run_queries(directory, peer_selection):
    """Runs in the testbed's namespaces. Prints each query's result or error as JSON."""
    hosts = start_testbed(directory / "logs", settings=SETTINGS, role_lists=ROLE_LISTS)
    hosts[-1].load_query("t", "SELECT hash(range // 2) AS v FROM range(2000000)", "--create")
    cut_worker, *other_workers = (host for host in hosts if host.role == "worker")
    peers = {"none": [], "workers": other_workers, "all": [host for host in hosts if host is not cut_worker]}
    address_pairs = [(peer.name, cut_worker.name) for peer in peers[peer_selection]]
    client = hosts[-1].connect_client(threads=1)
    client.execute(SHUFFLE_SQL).fetchall()
    results = []
    with drop_packets([*address_pairs, *(pair[::-1] for pair in address_pairs)]):
        for _ in range(QUERY_COUNT):
            try:
                results.append(client.execute(SHUFFLE_SQL).fetchone()[0])
            except Exception as error:
                results.append(str(error))
    print(json.dumps(results))


def check_queries(directory, peer_selection):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    command = [sys.executable, __file__, directory, peer_selection]
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=600).stdout
    assert json.loads(output) == [1000000] * QUERY_COUNT


def test_shuffle_avoids_a_worker_that_is_cut_off_from_the_other_workers(tmp_path):
    check_queries(tmp_path, "workers")


def test_shuffle_avoids_a_worker_that_is_cut_off_from_every_host_control(tmp_path):
    check_queries(tmp_path, "all")


def test_shuffle_without_a_partition_control(tmp_path):
    check_queries(tmp_path, "none")


if __name__ == "__main__":
    run_queries(Path(sys.argv[1]), sys.argv[2])
