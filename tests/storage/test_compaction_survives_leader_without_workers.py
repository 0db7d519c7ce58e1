"""A coordinator that reaches no worker gives up the maintenance jobs, unless no other can take them (S8)."""

import json
import os
from base64 import b64decode

from harness.bucket import Bucket
from harness.catalog import read_catalog
from harness.cluster import wait_until
from harness.cluster_faults import kill_role
from harness.configuration import ONE_WORKER_OPTIONS, write_settings
from harness.hosts import NamedDeployment
from harness.tables import append_rows

LOAD_COUNT = 9


def test_other_coordinator_compacts_while_leader_is_cut_off_from_workers(tmp_path):
    path = tmp_path / "batch.csv"
    path.write_text("id\n1\n2\n")
    with NamedDeployment(tmp_path) as deployment:

        def load_and_wait_for_compaction(table):
            for _ in range(LOAD_COUNT):
                deployment.run_command("load", table, path, "--create", "--cluster-by", "id")
            describe = ("table", "describe", table)
            wait_until(lambda: json.loads(deployment.run_command(*describe).stdout)["run_count"] < LOAD_COUNT, 120)

        deployment.cluster_file["settings"]["maintenance"] = {"compaction_interval_seconds": 1}
        storage, worker, leader, follower = deployment.add_hosts(
            ["catalog", "object_store"], ["worker"], ["coordinator"], ["coordinator"]
        )
        deployment.start_hosts(storage, worker, leader)
        load_and_wait_for_compaction("returns")
        deployment.start_hosts(follower)
        deployment.run_script(leader, f"ip route add blackhole {deployment.addresses[worker]}")
        load_and_wait_for_compaction("shipments")
        for host in (leader, follower, worker):  # Their shutdown would wait for a stopped catalog.
            deployment.stop_host(host)


def test_collection_continues_while_no_coordinator_reaches_a_worker(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, maintenance={"collection_interval_seconds": 1, "retention_seconds": 0})
    cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
    append_rows(cluster, "numbers", 0, 10)

    def has_leader():
        return "kvs" in json.loads(read_catalog(cluster, "get", "leaders/maintenance"))

    wait_until(has_leader)
    # The worker stays registered at an address that no process serves.
    (worker,) = json.loads(read_catalog(cluster, "get", "--prefix", "workers/"))["kvs"]
    kill_role(cluster, "worker")
    read_catalog(cluster, "put", *(os.fsdecode(b64decode(worker[field])) for field in ("key", "value")))
    wait_until(lambda: not has_leader())
    cluster.run_command("table", "drop", "numbers")
    wait_until(lambda: not Bucket(cluster).list_keys(".parquet"))
