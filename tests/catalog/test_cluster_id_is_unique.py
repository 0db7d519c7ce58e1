"""`catalog restore` refuses a bucket of another database (docs/storage-format.md, "Bucket ownership")."""

import shutil

from harness.cluster import BINARY_PATH
from harness.hosts import RevertibleDeployment
from harness.releases import get_old_binary_path


def check_foreign_bucket(directory, first_binary_path):
    """Creates two databases in turn on the same hosts, and combines the first's catalog with the second's bucket."""
    path = directory / "rows.csv"
    path.write_text("n\n1\n2\n")
    with RevertibleDeployment(directory, first_binary_path) as deployment:
        catalog, front = deployment.add_hosts(["catalog"], ["object_store", "coordinator", "worker"])
        deployment.start_hosts(catalog, front)
        deployment.run_command("load", "shipments", path, "--create")
        deployment.stop_hosts(front, catalog)
        (directory / catalog).rename(directory / f"{catalog}.old")
        shutil.rmtree(directory / front)

        deployment.binary_path = BINARY_PATH
        deployment.start_hosts(catalog, front)
        for _ in range(3):
            deployment.run_command("load", "invoices", path, "--create")
        # These options stand for a week of commits and collections.
        deployment.run_command("gc", "--retention", 0, "--batch-id-retention", 0)

        deployment.stop_hosts(catalog)
        deployment.revert_disks(catalog)
        deployment.start_host(catalog)
        config_path = deployment.get_config_path(front)
        result = deployment.run_command("catalog", "restore", "--config", config_path, check=False)
        assert "INVALID_ARGUMENT" in result.stderr, result.stdout


def test_catalog_of_previous_release_refuses_foreign_bucket(tmp_path):
    check_foreign_bucket(tmp_path, get_old_binary_path("c996b9a"))


def test_catalog_of_this_release_control(tmp_path):
    check_foreign_bucket(tmp_path, BINARY_PATH)
