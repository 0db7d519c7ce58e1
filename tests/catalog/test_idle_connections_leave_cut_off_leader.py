"""A maintenance leader that is cut off from every worker resigns, also if it has idle connections to them (S8)."""

import json
import time

import pytest

from harness.cluster import wait_until
from harness.hosts import NamedDeployment

LOAD_COUNT = 9
TIMEOUT_SECONDS = 180


@pytest.mark.parametrize("worker_count", [12, pytest.param(1, id="control")])
def test_other_coordinator_compacts_while_leader_is_cut_off_from_workers(tmp_path, worker_count):
    path = tmp_path / "batch.csv"
    path.write_text("id\n1\n2\n")
    with NamedDeployment(tmp_path) as deployment:

        def load_and_wait_for_compaction(table):
            for _ in range(LOAD_COUNT):
                deployment.run_command("load", table, path, "--create", "--cluster-by", "id")
            describe, start_time = ("table", "describe", table), time.monotonic()
            wait_until(
                lambda: json.loads(deployment.run_command(*describe).stdout)["run_count"] < LOAD_COUNT, TIMEOUT_SECONDS
            )
            print(f"table={table} was compacted after {time.monotonic() - start_time:.0f} s")

        deployment.cluster_file["settings"]["maintenance"] = {"compaction_interval_seconds": 1}
        storage, leader, follower, *workers = deployment.add_hosts(
            ["catalog", "object_store"], ["coordinator"], ["coordinator"], *[["worker"]] * worker_count
        )
        deployment.start_hosts(storage, leader, *workers)
        load_and_wait_for_compaction("returns")
        # The leader connects to the workers that hold these segments.
        wide_path = tmp_path / "wide.csv"
        wide_path.write_text("id\n" + "".join(f"{index}\n" for index in range(100)))
        deployment.run_command("load", "wide", wide_path, "--create", "--partition-by", "id")
        deployment.run_command("sql", "-c", "SELECT sum(id + random()) FROM wh.wide")
        deployment.start_hosts(follower)
        for worker in workers:
            deployment.run_script(worker, f"ip route add blackhole {deployment.addresses[leader]}")
        try:
            load_and_wait_for_compaction("shipments")
        finally:
            print(next((tmp_path / leader).glob("logs/coordinator*")).read_text())
            for host in (leader, follower, *workers):  # Their shutdown would wait for a stopped catalog.
                deployment.stop_host(host)
