"""`catalog restore` repairs an outdated catalog whose disks were saved before the upgrade (O11, O12)."""

import shutil

from harness.cluster import BINARY_PATH, wait_until
from harness.hosts import RevertibleDeployment
from harness.releases import get_old_binary_path


def restore_outdated_catalog(directory, first_binary_path):
    path = directory / "rows.csv"
    path.write_text("n\n1\n2\n")
    with RevertibleDeployment(directory, first_binary_path) as deployment:
        catalog, front = deployment.add_hosts(["catalog"], ["object_store", "coordinator", "worker"])
        deployment.start_hosts(catalog, front)
        for _ in range(2):
            deployment.run_command("load", "shipments", path, "--create")
        deployment.stop_hosts(front, catalog)
        shutil.copytree(directory / catalog, directory / f"{catalog}.old", symlinks=True)

        deployment.binary_path = BINARY_PATH
        deployment.start_hosts(catalog, front)
        deployment.run_command("load", "shipments", path, "--replace-where", "true")
        # These options stand for a week of commits and collections.
        deployment.run_command("gc", "--retention", 0, "--batch-id-retention", 0)

        deployment.stop_hosts(catalog)
        deployment.revert_disks(catalog)
        deployment.start_host(catalog)
        deployment.run_command("catalog", "restore", "--config", deployment.get_config_path(front))
        query = ("sql", "--format", "csv", "-c", "SELECT sum(n) AS total FROM wh.shipments")
        wait_until(lambda: deployment.run_command(*query, check=False).stdout.split() == ["total", "3"])


def test_restore_accepts_disk_of_previous_release(tmp_path):
    restore_outdated_catalog(tmp_path, get_old_binary_path("c996b9a"))


def test_restore_accepts_disk_of_this_release_control(tmp_path):
    restore_outdated_catalog(tmp_path, BINARY_PATH)
