"""A backup that `backup create` acknowledged stays restorable. All clusters use the default settings."""

import contextlib
import time

from harness.cluster_faults import start_unused_bucket
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config, get_config_path, write_json
from harness.tables import append_rows

COLLECTION_INTERVAL_SECONDS = 60


def create_backup(source, bucket_config):
    """Returns the options that name the location, and the completed command."""
    append_rows(source, "shipments", 0, 1000)
    location = ("--bucket-config", write_json(source.directory / "bucket.json", bucket_config))
    return location, source.run_command("backup", "create", *location, "--config", get_config_path(source), check=False)


def assert_backup_stays_intact(source, location):
    deadline = time.monotonic() + COLLECTION_INTERVAL_SECONDS + 15
    source.run_command("backup", "verify", *location)
    while time.monotonic() < deadline:
        time.sleep(3)
        source.run_command("backup", "verify", *location)


def test_backup_in_bucket_of_standby_cluster_is_refused_or_kept(start_cluster):
    source, standby = start_cluster(*ONE_WORKER_OPTIONS), start_cluster(*ONE_WORKER_OPTIONS)
    location, result = create_backup(source, get_bucket_config(standby))
    if result.returncode == 0:
        assert_backup_stays_intact(source, location)


def test_new_cluster_on_backup_bucket_keeps_the_backups(start_cluster, tmp_path):
    source, bucket_config = start_cluster(*ONE_WORKER_OPTIONS), start_unused_bucket(start_cluster)
    location, result = create_backup(source, bucket_config)
    assert result.returncode == 0, result.stderr
    settings_path = write_json(tmp_path / "settings.json", {"object_store": bucket_config})
    with contextlib.suppress(RuntimeError):  # A refusal of the bucket is correct too.
        start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
    assert_backup_stays_intact(source, location)


def test_backup_in_unused_bucket_is_kept_control(start_cluster):
    source = start_cluster(*ONE_WORKER_OPTIONS)
    location, result = create_backup(source, start_unused_bucket(start_cluster))
    assert result.returncode == 0, result.stderr
    assert_backup_stays_intact(source, location)
