"""After an interrupted restore, the same cluster accepts an older backup and the batches that followed it."""

import signal

import pytest

from harness.bucket import Bucket
from harness.catalog import read_catalog
from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path
from harness.tables import append_rows

OPEN_BUG = pytest.mark.xfail(reason="interrupted_restore_blocks_older_backup", strict=True, raises=RuntimeError)


@pytest.mark.parametrize(
    "fault_point", ["backup.before_restore_claim", pytest.param("backup.before_restored_head", marks=OPEN_BUG)]
)
def test_older_backup_follows_interrupted_restore(start_cluster, fault_point):
    source, target = start_cluster(*ONE_WORKER_OPTIONS), start_cluster(*ONE_WORKER_OPTIONS)

    def make_arguments(cluster, action, name):
        return ("backup", action, "--directory", source.directory / name, "--config", get_config_path(cluster))

    append_rows(source, "numbers", 0, 10, "--batch-id", "first")
    source.run_command(*make_arguments(source, "create", "older"))
    append_rows(source, "numbers", 10, 20, "--batch-id", "second")
    append_rows(source, "numbers", 20, 30, "--batch-id", "third")
    source.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
    source.run_command(*make_arguments(source, "create", "newer"))

    target.environment["SPLITPLAN_CRASH_AT"] = fault_point
    assert target.run_command(*make_arguments(target, "restore", "newer"), check=False).returncode == -signal.SIGKILL
    del target.environment["SPLITPLAN_CRASH_AT"]

    target.run_command(*make_arguments(target, "restore", "older"))
    append_rows(target, "numbers", 10, 20, "--batch-id", "second")
    assert fetch_shell_rows(target, "SELECT count(*), max(n) FROM wh.numbers") == [(20, 19)]


def run_backup_command(cluster, action, directory):
    return cluster.run_command(
        "backup", action, "--directory", directory, "--config", get_config_path(cluster), check=False
    )


def create_two_backups(source, directory):
    """The newer backup has commit records that the older one lacks."""
    for index, name in enumerate(["first", "older", "third", "fourth", "newer"]):
        append_rows(source, "numbers", 10 * index, 10 * index + 10, "--batch-id", name)
        if name in ("older", "newer"):
            assert run_backup_command(source, "create", directory / name).returncode == 0


@pytest.mark.xfail(reason="interrupted_restore_blocks_older_backup", strict=True, raises=AssertionError)
def test_older_backup_replaces_batch_records_of_interrupted_restore(start_cluster, tmp_path):
    source, target = start_cluster(*ONE_WORKER_OPTIONS), start_cluster(*ONE_WORKER_OPTIONS)
    create_two_backups(source, tmp_path)
    target.environment["SPLITPLAN_CRASH_AT"] = "backup.before_restored_head"
    for name in ("newer", "older", "newer"):
        result = run_backup_command(target, "restore", tmp_path / name)
        assert result.returncode == -signal.SIGKILL, result.stderr
    del target.environment["SPLITPLAN_CRASH_AT"]

    result = run_backup_command(target, "restore", tmp_path / "older")
    assert result.returncode == 0, result.stderr
    assert append_rows(target, "numbers", 0, 10, "--batch-id", "first")["snapshot_id"] == 1
    append_rows(target, "numbers", 20, 30, "--batch-id", "third")
    assert fetch_shell_rows(target, "SELECT count(*), max(n) FROM wh.numbers") == [(30, 29)]


def test_older_backup_keeps_records_of_database_without_catalog(start_cluster, tmp_path):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    create_two_backups(cluster, tmp_path)
    cluster.run_command("gc", "--retention", 0)
    kill_role(cluster, "coordinator")
    read_catalog(cluster, "del", "--prefix", "database/")
    bucket = Bucket(cluster)

    def check_refusal():
        keys = bucket.list_keys()
        assert "already has snapshot_id" in run_backup_command(cluster, "restore", tmp_path / "older").stderr
        assert bucket.list_keys() == keys

    check_refusal()
    bucket.delete_object(bucket.list_keys(".commit")[-1])
    check_refusal()
