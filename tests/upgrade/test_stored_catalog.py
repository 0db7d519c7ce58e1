"""`catalog restore` repairs an outdated catalog, also one from before an upgrade, and only from its own bucket.

See O11, O12, and "Bucket ownership" in docs/storage-format.md.
"""

import shutil

import pytest

from harness.cluster import wait_until
from harness.stored_databases import TwoHostDeployment, extract_archive


@pytest.fixture(params=["c996b9a", "this_release_control"])
def stopped_deployment(request, tmp_path):
    """Yields the deployment, its catalog's host, and its other host."""
    if request.param == "c996b9a":
        extract_archive("c996b9a_deployment", tmp_path)
    with TwoHostDeployment(tmp_path) as deployment:
        hosts = deployment.generate_bundles() if request.param == "c996b9a" else deployment.create_database()
        yield deployment, *hosts


def restore_outdated_catalog(deployment, catalog, front):
    # These options stand for a week of commits and collections.
    deployment.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
    deployment.stop_hosts(catalog)
    deployment.revert_disks(catalog)
    deployment.start_host(catalog)
    config_path = deployment.get_config_path(front)
    return deployment.run_command("catalog", "restore", "--config", config_path, check=False, host_name=front)


def test_restore_accepts_outdated_disk(stopped_deployment, tmp_path):
    deployment, catalog, front = stopped_deployment
    shutil.copytree(tmp_path / catalog, tmp_path / f"{catalog}.old", symlinks=True)
    deployment.start_hosts(catalog, front)
    deployment.load_rows("shipments", "--replace-where", "true")

    result = restore_outdated_catalog(deployment, catalog, front)
    assert result.returncode == 0, result.stderr
    query = ("sql", "--format", "csv", "-c", "SELECT sum(n) AS total FROM wh.shipments")
    wait_until(lambda: deployment.run_command(*query, check=False).stdout.split() == ["total", "3"])


def test_restore_refuses_foreign_bucket(stopped_deployment, tmp_path):
    """Creates a second database on the same hosts, and combines the first's catalog with the second's bucket."""
    deployment, catalog, front = stopped_deployment
    (tmp_path / catalog).rename(tmp_path / f"{catalog}.old")
    shutil.rmtree(tmp_path / front)
    deployment.start_hosts(catalog, front)
    for _ in range(4):  # The horizon must pass the first database's head.
        deployment.load_rows("invoices", "--create")

    result = restore_outdated_catalog(deployment, catalog, front)
    assert "INVALID_ARGUMENT" in result.stderr, result.stdout
