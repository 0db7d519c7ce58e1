"""Two collections at once must not delete the batch id of a new commit (D3, D5, S8)."""

import os
import re
import signal

from harness.cluster import wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.commands import start_command
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import get_process_state

EXPIRE_BATCH_IDS = ("gc", "--retention", 0, "--batch-id-retention", 0)


def check_repeated_batch(start_cluster, tmp_path, overlaps):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2)
    first_endpoint, second_endpoint = cluster.state["endpoint"].split(",")
    path = cluster.create_table("shipments", "SELECT 1::BIGINT AS id", "--batch-id", "monday")
    cluster.run_command("load", "shipments", path, "--batch-id", "tuesday")
    new_path = tmp_path / "next_monday.csv"
    new_path.write_text("id\n2\n")
    load = ("load", "shipments", new_path, "--batch-id", "monday", "--endpoint", second_endpoint)

    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT="collection.before_batch_expiry")
    pid = get_process(cluster, "coordinator-0")["pid"]
    wait_until(lambda: set(re.findall(r'"snapshot_id": ?(\d+)', cluster.run_command("pins").stdout)) == {"2"}, 90)
    first_collection = start_command(cluster, *EXPIRE_BATCH_IDS, "--endpoint", first_endpoint)
    wait_until(lambda: get_process_state(pid) == "T")
    first_collection.kill()
    first_collection.communicate()
    if not overlaps:
        os.kill(pid, signal.SIGCONT)
        cluster.run_command(*EXPIRE_BATCH_IDS, "--endpoint", first_endpoint)
    cluster.run_command(*EXPIRE_BATCH_IDS, "--endpoint", second_endpoint)
    first_result = cluster.run_command(*load).stdout  # The expired id is free, so this is a new batch.
    os.kill(pid, signal.SIGCONT)
    cluster.run_command(
        "gc", "--endpoint", first_endpoint
    )  # Default retention. Gives the first collection time to end.
    second_result = cluster.run_command(*load).stdout
    (row_count,) = cluster.connect().execute("SELECT count(*) FROM wh.shipments WHERE id = 2").fetchone()
    assert (second_result, row_count) == (first_result, 1)


def test_batch_id_survives_overlapping_collections(start_cluster, tmp_path):
    check_repeated_batch(start_cluster, tmp_path, overlaps=True)


def test_batch_id_survives_sequential_collections_control(start_cluster, tmp_path):
    check_repeated_batch(start_cluster, tmp_path, overlaps=False)
