"""Step 2 of the documented upgrade succeeds on each object store host, also while its peers run the old release."""

from harness.cluster import BINARY_PATH
from harness.hosts import RevertibleDeployment
from harness.releases import LAST_RELEASE, get_old_binary_path


def upgrade_store_hosts(directory, commit):
    with RevertibleDeployment(directory, get_old_binary_path(commit)) as deployment:
        *stores, front = deployment.add_hosts(*[["object_store"]] * 3, ["catalog", "coordinator", "worker"])
        deployment.start_hosts(*stores, front)
        (directory / "rows.csv").write_text("n\n1\n2\n")
        deployment.run_command("load", "shipments", directory / "rows.csv", "--create")
        deployment.binary_path = BINARY_PATH
        for name in stores:
            deployment.stop_host(name)
            deployment.start_host(name)
            if name == stores[0] and commit == "ad3ebeb":
                # Without the peers' metrics, the catch-up is not verified.
                status = deployment.run_command("cluster", "status", "--data-dir", directory / name, check=False)
                assert "metrics port" in status.stdout + status.stderr
                assert status.returncode == 75
        for name in stores:
            deployment.start_host(name)
            deployment.run_command("cluster", "status", "--data-dir", directory / name)


def test_store_host_of_ad3ebeb_is_ready_after_its_upgrade(tmp_path):
    """Needs `make releases RELEASES=ad3ebeb`."""
    upgrade_store_hosts(tmp_path, "ad3ebeb")


def test_store_host_of_last_release_is_ready_after_its_upgrade(tmp_path):
    upgrade_store_hosts(tmp_path, LAST_RELEASE)
