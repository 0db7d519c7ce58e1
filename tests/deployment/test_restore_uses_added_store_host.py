"""`catalog restore` fails, or restores every acknowledged commit, while the host with the latest records is down."""

import shutil
import time

from harness.hosts import RevertibleDeployment
from harness.tables import load_batch, make_expected_batches, read_batches


def find_record_holders(deployment, stores):
    """Returns the three hosts that store the bucket's keys. Until a new layout is complete, more hosts receive
    writes.
    """
    for batch_number in range(30):
        previous_counts = {name: deployment.count_objects(name) for name in stores}
        load_batch(deployment, batch_number, table_name=f"probe_{batch_number}")
        time.sleep(3)
        holders = [name for name in stores if deployment.count_objects(name) > previous_counts[name]]
        if len(holders) == 3:
            return holders
    raise AssertionError("the layout is incomplete after 30 loads")


def try_restore(directory, restarts_coordinator):
    """Returns False if the layout, which is random, gave the bucket's keys only to the original hosts."""
    directory.mkdir()
    with RevertibleDeployment(directory) as deployment:
        front, catalog, *stores = deployment.add_hosts(["coordinator", "worker"], ["catalog"], *[["object_store"]] * 3)
        deployment.start_hosts(front, catalog, *stores)
        added_stores = deployment.add_hosts(*[["object_store"]] * 3)
        deployment.start_hosts(stores[0], *added_stores)
        if restarts_coordinator:  # docs/deployment.md does not ask for this.
            deployment.stop_hosts(front)
            deployment.start_hosts(front)
        reverted_store, lagging_store, intact_store = find_record_holders(deployment, stores + added_stores)
        if intact_store not in added_stores:
            return False

        load_batch(deployment, 1)
        deployment.save_disks(reverted_store)
        deployment.stop_hosts(lagging_store)
        for batch_number in (2, 3):
            load_batch(deployment, batch_number)
        deployment.stop_hosts(front, catalog, reverted_store, intact_store)
        deployment.revert_disks(reverted_store)
        shutil.rmtree(directory / catalog)
        deployment.start_hosts(catalog, reverted_store, lagging_store)

        arguments = ("catalog", "restore", "--config", deployment.get_config_path(front))
        print(result := deployment.run_command(*arguments, check=False))
        deployment.start_hosts(intact_store)
        if result.returncode:
            assert "UNAVAILABLE" in result.stderr
        print(deployment.run_command(*arguments, check=False))
        deployment.start_hosts(front)
        assert read_batches(deployment) == make_expected_batches(1, 2, 3)
        return True


def check_restore(directory, restarts_coordinator):
    assert any(try_restore(directory / str(attempt), restarts_coordinator) for attempt in range(8))


def test_restore_after_adding_hosts_keeps_acknowledged_commits(tmp_path):
    check_restore(tmp_path, restarts_coordinator=False)


def test_restore_after_adding_hosts_and_restarting_coordinator_control(tmp_path):
    check_restore(tmp_path, restarts_coordinator=True)
