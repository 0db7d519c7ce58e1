"""`splitplan backup` between clusters of real processes."""

import json
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.bucket import Bucket
from harness.cluster import BINARY_PATH, run_cluster, wait_until
from harness.minio import run_minio

SMALL_CLUSTER = ("--workers", 1, "--worker-threads", 2)
BATCH_ROW_COUNT = 2000


def run_small_cluster(directory):
    """Its collection runs every second and retains no history."""
    directory.mkdir()
    settings_path = directory / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"retention_seconds": 0, "collection_interval_seconds": 1}}))
    return run_cluster(directory / "cluster", *SMALL_CLUSTER, "--settings", settings_path)


@pytest.fixture
def source(tmp_path):
    with run_small_cluster(tmp_path / "source") as cluster:
        append_batch(cluster, 0, "--create")
        append_batch(cluster, 1)
        yield cluster


@pytest.fixture
def target(tmp_path):
    with run_small_cluster(tmp_path / "target") as cluster:
        yield cluster


@pytest.fixture
def location(request, tmp_path):
    if getattr(request, "param", "directory") == "directory":
        yield ("--directory", tmp_path / "backups" / "warehouse")
        return
    with run_minio(tmp_path / "minio") as config:
        (tmp_path / "bucket.json").write_text(json.dumps(config))
        yield ("--bucket-config", tmp_path / "bucket.json")


def append_batch(cluster, index, *arguments):
    begin = index * BATCH_ROW_COUNT
    sql = f"SELECT range AS n, hash(range) AS payload FROM range({begin}, {begin + BATCH_ROW_COUNT})"
    return cluster.load_query("events", sql, "--batch-id", f"batch-{index}", *arguments)["snapshot_id"]


def assert_batch_count(cluster, batch_count):
    with cluster.connect_client() as client:
        rows = client.execute("SELECT n, payload = hash(n) FROM wh.events ORDER BY n").fetchall()
    assert rows == [(n, True) for n in range(batch_count * BATCH_ROW_COUNT)]


def get_arguments(cluster, action, *arguments):
    config = ("--config", cluster.data_directory / "coordinator-0" / "config.json")
    return ("backup", action, *arguments, *(config if action in ("create", "restore") else ()))


def run_backup(cluster, *arguments):
    return json.loads(cluster.run_command(*get_arguments(cluster, *arguments)).stdout)


def assert_failure(cluster, error_code, *arguments):
    result = cluster.run_command(*get_arguments(cluster, *arguments), check=False)
    assert result.returncode == 1
    assert error_code in result.stderr


def crash_backup(cluster, fault_point, *arguments):
    environment = {**os.environ, "SPLITPLAN_CRASH_AT": fault_point}
    assert cluster.run_command(*get_arguments(cluster, *arguments), env=environment, check=False).returncode == -9


@pytest.mark.parametrize("location", ["directory", "bucket"], indirect=True)
def test_backups_beside_writer_compaction_and_collection_restore_their_snapshots(source, location, tmp_path):
    is_finished, batch_snapshot_ids = threading.Event(), [1, 2]

    def repeat_action(action):
        while not is_finished.is_set():
            action()

    actions = [
        lambda: batch_snapshot_ids.append(append_batch(source, len(batch_snapshot_ids))),
        lambda: source.run_command("compact", "events", check=False),
        lambda: source.run_command("gc", "--retention", 0),
    ]
    backups = []
    with ThreadPoolExecutor(len(actions)) as executor:
        results = executor.map(repeat_action, actions)
        try:
            for batch_count in (5, 10, 15):
                wait_until(lambda batch_count=batch_count: len(batch_snapshot_ids) >= batch_count)
                backups.append(run_backup(source, "create", *location))
        finally:
            is_finished.set()
        list(results)
    source.stop_processes()
    assert run_backup(source, "list", *location) == [backup["backup_id"] for backup in backups]
    for backup in (backups[0], backups[-1]):
        with run_small_cluster(tmp_path / backup["backup_id"]) as target:
            run_backup(target, "restore", *location, "--backup-id", backup["backup_id"])
            assert_batch_count(target, sum(snapshot_id <= backup["snapshot_id"] for snapshot_id in batch_snapshot_ids))


def test_snapshot_stays_pinned_until_it_is_copied(source, target, location):
    command = [BINARY_PATH, *get_arguments(source, "create", *location)]
    with subprocess.Popen(command, env={**os.environ, "SPLITPLAN_PAUSE_AT": "backup.before_copy"}) as process:
        try:
            wait_until(lambda: psutil.Process(process.pid).status() == psutil.STATUS_STOPPED)
            source.run_command("table", "drop", "events")
            source.run_command("gc", "--retention", 0)
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    run_backup(target, "restore", *location)
    assert_batch_count(target, 2)


def test_restored_cluster_keeps_batch_ids_and_continues_the_backups(source, target, location, tmp_path):
    run_backup(source, "create", *location)
    assert run_backup(source, "create", *location)["copied_object_count"] == 0
    run_backup(target, "restore", *location)
    assert append_batch(target, 1) == 2
    append_batch(target, 2)
    target.run_command("gc", "--retention", 0)
    assert_batch_count(target, 3)
    assert run_backup(target, "create", *location)["copied_object_count"] == 2  # A segment and a manifest.
    with run_small_cluster(tmp_path / "third") as third:
        run_backup(third, "restore", *location)
        assert_batch_count(third, 3)


def test_interrupted_commands_can_be_repeated(source, target, location):
    crash_backup(source, "backup.before_record", "create", *location)
    assert run_backup(source, "list", *location) == []
    assert run_backup(source, "create", *location)["copied_object_count"] == 0
    crash_backup(target, "backup.before_restored_head", "restore", *location)
    assert run_backup(target, "restore", *location)["copied_object_count"] == 0
    assert_batch_count(target, 2)


@pytest.mark.parametrize("suffix", ["parquet", "manifest", "backup"])
def test_corrupt_backup_is_detected_and_repaired(source, target, location, suffix):
    run_backup(source, "create", *location)
    path = next(location[1].rglob(f"*.{suffix}"))
    path.write_bytes(path.read_bytes()[:-1])
    assert_failure(source, "CORRUPT_OBJECT", "verify", *location)
    assert_failure(target, "CORRUPT_OBJECT", "restore", *location)
    run_backup(source, "create", *location, "--verify-all")
    run_backup(source, "verify", *location)
    run_backup(target, "restore", *location)
    assert_batch_count(target, 2)


def test_unsafe_commands_are_refused(source, location, tmp_path):
    bucket = Bucket(source)
    (tmp_path / "own_bucket.json").write_text(json.dumps(bucket.config))
    assert_failure(source, "INVALID_ARGUMENT", "create", "--bucket-config", tmp_path / "own_bucket.json")
    assert_failure(source, "INVALID_ARGUMENT", "restore", *location)
    run_backup(source, "create", *location)
    assert_failure(source, "INVALID_ARGUMENT", "restore", *location)
    assert_batch_count(source, 2)

    bucket.put_object(bucket.list_keys(".parquet")[0], b"corrupt")
    assert_failure(source, "CORRUPT_OBJECT", "create", "--directory", tmp_path / "other")
    assert run_backup(source, "list", "--directory", tmp_path / "other") == []
