"""A coordinator that runs while `backup restore` replaces its database keeps no state of the lost one."""

import json
import time

import pytest

from harness.hosts import Deployment

RETENTION_SECONDS = 6


class RestorableDeployment(Deployment):
    """One host stores the catalog and the bucket. The coordinator and the worker run on the other."""

    def start_all_hosts(self):
        self.storage_host, self.compute_host = self.add_hosts(["catalog", "object_store"], ["coordinator", "worker"])
        self.start_hosts(self.storage_host, self.compute_host)

    def load_row(self, value):
        path = self.directory / "input.csv"
        path.write_text(f"n\n{value}\n")
        return json.loads(self.run_command("load", "shipments", path, "--create").stdout)["snapshot_id"]

    def fetch_values(self):
        output = self.run_command("sql", "--format", "json", "-c", "FROM wh.shipments ORDER BY n").stdout
        return [row["n"] for row in json.loads(output)]

    def run_backup_command(self, action, backup_name):
        config_path = self.directory / self.compute_host / f"coordinator-{self.compute_host}/config.json"
        self.run_command("backup", action, "--directory", self.directory / backup_name, "--config", config_path)

    def replace_database(self, backup_name):
        self.replace_disk(self.storage_host)
        self.run_backup_command("restore", backup_name)


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with RestorableDeployment(tmp_path_factory.mktemp("deployment")) as deployment:
        deployment.start_all_hosts()
        deployment.load_row(1)
        deployment.run_backup_command("create", "first_backup")
        # A later restore of this backup has the same catalog_epoch as the database that it replaces.
        deployment.replace_database("first_backup")
        yield deployment
        deployment.stop_host(deployment.compute_host)  # Its shutdown would wait for a stopped catalog.


def test_collection_keeps_new_snapshots(deployment):
    for value in range(2, 8):
        deployment.load_row(value)
    old_time = time.monotonic() + RETENTION_SECONDS
    deployment.run_command("gc")  # Stores the ages of the snapshots.
    deployment.replace_database("first_backup")
    time.sleep(max(0, old_time - time.monotonic()))
    snapshot_id = deployment.load_row(100)

    drop_time = time.monotonic()
    deployment.run_command("table", "drop", "shipments")
    collection = json.loads(deployment.run_command("gc", "--retention", RETENTION_SECONDS).stdout)
    if time.monotonic() - drop_time < RETENTION_SECONDS:
        assert collection["horizon_snapshot_id"] <= snapshot_id
        deployment.run_command("table", "rollback", "shipments", "--snapshot", snapshot_id)
        assert deployment.fetch_values() == [1, 100]


def test_backup_of_lower_epoch_is_not_fenced(deployment):
    deployment.load_row(200)
    deployment.run_backup_command("create", "second_backup")
    deployment.replace_database("second_backup")
    assert 200 in deployment.fetch_values()

    deployment.replace_database("first_backup")
    assert deployment.fetch_values() == [1]
    deployment.stop_host(deployment.compute_host)
    deployment.start_host(deployment.compute_host)
    deployment.load_row(2)
    assert deployment.fetch_values() == [1, 2]
    log = (
        deployment.directory / deployment.compute_host / f"logs/coordinator-{deployment.compute_host}.log"
    ).read_text()
    assert "restarting every service" in log
    assert "restarting after a crash" not in log
