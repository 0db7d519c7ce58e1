"""A catalog on an old disk is refused, also while the object store hosts that answer lack the latest commit records."""

import json
import time

import pytest

from harness.cluster import create_cluster
from harness.cluster_faults import restore_catalog
from harness.configuration import write_json
from harness.hosts import RevertibleDeployment
from harness.tables import is_retryable_error, load_batch, make_expected_batches, read_batches


def start_old_catalog(deployment, reverts_store_disk, later_batch_numbers):
    """The old disks hold only batch 1. Returns the names of the front host and of the store that is down."""
    front, catalog, *stores = deployment.add_hosts(["coordinator", "worker"], ["catalog"], *[["object_store"]] * 3)
    reverted_store, intact_store, lagging_store = stores
    deployment.start_hosts(front, catalog, *stores)
    load_batch(deployment, 1)
    deployment.save_disks(catalog, reverted_store)
    deployment.stop_hosts(lagging_store)
    for batch_number in later_batch_numbers:
        load_batch(deployment, batch_number)
    assert read_batches(deployment) == make_expected_batches(1, *later_batch_numbers)
    deployment.stop_hosts(catalog, reverted_store, intact_store)
    deployment.revert_disks(catalog, *[reverted_store] * reverts_store_disk)
    deployment.start_hosts(catalog, reverted_store, lagging_store)
    time.sleep(5)
    return front, intact_store


def check_query(directory, reverts_store_disk):
    with RevertibleDeployment(directory) as deployment:
        start_old_catalog(deployment, reverts_store_disk, (2, 3))
        answer = read_batches(deployment)
        assert is_retryable_error(answer) or answer == make_expected_batches(1, 2, 3), answer


def check_load_and_recovery(directory, reverts_store_disk, later_batch_numbers):
    with RevertibleDeployment(directory) as deployment:
        front, intact_store = start_old_catalog(deployment, reverts_store_disk, later_batch_numbers)
        is_acknowledged = load_batch(deployment, 9, check=False).returncode == 0
        deployment.start_hosts(intact_store)
        time.sleep(5)
        print("before the restore:", read_batches(deployment))
        result = deployment.run_command(
            "catalog", "restore", "--config", deployment.get_config_path(front), check=False
        )
        print(result.stdout, result.stderr)
        time.sleep(3)
        assert read_batches(deployment) == make_expected_batches(1, *later_batch_numbers, *[9] * is_acknowledged)


def check_fence(directory, reverts_store_disk):
    """The previous catalog keeps running after `catalog restore` into another one."""
    with RevertibleDeployment(directory) as deployment:
        front, *stores = deployment.add_hosts(["catalog", "coordinator", "worker"], *[["object_store"]] * 3)
        reverted_store, intact_store, lagging_store = stores
        deployment.start_hosts(front, *stores)
        load_batch(deployment, 1)
        deployment.save_disks(reverted_store)
        deployment.stop_hosts(lagging_store)
        bucket_config = json.loads(deployment.get_config_path(front).read_text())["object_store"]
        bucket_config = {
            name: bucket_config[name] for name in ("region", "bucket", "access_key_id", "secret_access_key")
        }
        bucket_config["endpoints"] = [f"http://{name}:7441" for name in (intact_store, reverted_store)]
        restored_cluster = create_cluster(directory)
        try:
            restore_catalog(restored_cluster, write_json(directory / "settings.json", {"object_store": bucket_config}))
            deployment.stop_hosts(reverted_store, intact_store)
            deployment.revert_disks(*[reverted_store] * reverts_store_disk)
            restored_cluster.stop_processes()
            deployment.start_hosts(reverted_store, lagging_store)
            time.sleep(5)
            is_acknowledged = load_batch(deployment, 9, check=False).returncode == 0
            deployment.start_hosts(intact_store)
            restored_cluster.start_processes()
            assert read_batches(restored_cluster) == make_expected_batches(1, *[9] * is_acknowledged)
        finally:
            restored_cluster.stop_processes()


def test_query_does_not_answer_from_old_head(tmp_path):
    check_query(tmp_path, reverts_store_disk=True)


@pytest.mark.parametrize("later_batch_numbers", [(2,), (2, 3)], ids=["one_lost_commit", "two_lost_commits"])
def test_acknowledged_batches_survive_load_on_old_head(tmp_path, later_batch_numbers):
    check_load_and_recovery(tmp_path, True, later_batch_numbers)


def test_fenced_catalog_acknowledges_no_commit(tmp_path):
    check_fence(tmp_path, reverts_store_disk=True)


def test_fence_with_current_store_disk_control(tmp_path):
    check_fence(tmp_path, reverts_store_disk=False)


def test_query_with_current_store_disk_control(tmp_path):
    check_query(tmp_path, reverts_store_disk=False)


def test_load_with_current_store_disk_control(tmp_path):
    check_load_and_recovery(tmp_path, False, (2,))


def test_restarted_coordinator_does_not_answer_from_old_head(tmp_path):
    with RevertibleDeployment(tmp_path) as deployment:
        front, _ = start_old_catalog(deployment, True, (2, 3))
        deployment.stop_hosts(front)
        assert deployment.start_host(front, "--timeout", 20, check=False).returncode == 75
        assert is_retryable_error(read_batches(deployment))
