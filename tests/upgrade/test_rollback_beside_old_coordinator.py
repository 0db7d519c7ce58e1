"""A rollback is refused or durable while a coordinator of the previous release runs."""

import shutil
import time

import pytest

from harness.cluster import create_cluster
from harness.cluster_faults import get_process
from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.processes import kill_process_groups
from harness.releases import start_old_cluster
from harness.tables import load_batch, make_expected_batches, read_batches

RETENTION_SECONDS = 12


@pytest.fixture
def old_cluster(tmp_path):
    """The defaults of one day and one minute are shortened. coordinator-0 starts first, so it runs the collection."""
    cluster = create_cluster(tmp_path)
    maintenance = {"retention_seconds": RETENTION_SECONDS, "collection_interval_seconds": 1}
    settings_path = write_json(tmp_path / "settings.json", {"maintenance": maintenance})
    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, "--settings", settings_path)
        time.sleep(3)
        yield cluster
    finally:
        cluster.stop_processes()


def check_rollback(cluster, upgrades_every_coordinator):
    if upgrades_every_coordinator:
        cluster.stop_processes()
    else:
        kill_process_groups(*cluster.list_pids("worker"))
    cluster.start_processes("--coordinators", 2)
    cluster.environment["SPLITPLAN_ENDPOINT"] = get_process(cluster, "coordinator-1")["address"]
    load_batch(cluster, 1)
    cluster.run_command("table", "drop", "shipments")
    time.sleep(RETENTION_SECONDS / 2)
    rollback = cluster.run_command("table", "rollback", "shipments", "--snapshot", 1, check=False)
    if rollback.returncode:
        assert "VERSION_MISMATCH" in rollback.stderr
        return
    assert read_batches(cluster) == make_expected_batches(1)
    load_batch(cluster, 2)
    time.sleep(RETENTION_SECONDS)
    cluster.stop_processes()
    shutil.rmtree(
        cluster.data_directory / "worker-0/data"
    )  # The worker's cache would hide the loss until its eviction.
    cluster.start_processes()
    assert read_batches(cluster) == make_expected_batches(1, 2)


def test_rollback_with_old_coordinator_is_refused_or_durable(old_cluster):
    check_rollback(old_cluster, upgrades_every_coordinator=False)


def test_rollback_after_complete_upgrade_control(old_cluster):
    check_rollback(old_cluster, upgrades_every_coordinator=True)
