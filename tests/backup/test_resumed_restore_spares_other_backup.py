"""A paused `backup restore` does not damage the database that another restore has created meanwhile (B2, O10, O12)."""

import contextlib
import signal
import subprocess

import pytest

from harness.backups import create_backup, make_backup_arguments, start_target
from harness.catalog import read_catalog
from harness.cluster import BINARY_PATH, wait_until
from harness.commands import fetch_shell_rows, run_sql
from harness.configuration import get_config_path
from harness.processes import get_process_state
from harness.tables import append_rows


@contextlib.contextmanager
def pause_restore(cluster, directory, fault_point, signal_number=signal.SIGCONT):
    """Runs the block while a restore is stopped at `fault_point`, and then signals it and waits for its exit."""
    command = [BINARY_PATH, *make_backup_arguments(cluster, "restore", directory)]
    with subprocess.Popen(command, env={**cluster.environment, "SPLITPLAN_PAUSE_AT": fault_point}) as restore:
        try:
            wait_until(lambda: get_process_state(restore.pid) == "T")
            yield restore
            restore.send_signal(signal_number)
            restore.wait(timeout=300)
        finally:
            restore.kill()


def wait_for_table(cluster, table_name):
    wait_until(lambda: run_sql(cluster, f"DESCRIBE wh.{table_name}").returncode == 0)


def check_rows_after_recovery(cluster, directory, table_name, row_count):
    """Rebuilds the catalog from the bucket and collects, and then reads every object."""
    read_catalog(cluster, "del", "--prefix", "database/")
    cluster.run_command("catalog", "restore", "--config", get_config_path(cluster))
    wait_for_table(cluster, table_name)
    cluster.run_command("gc")
    cluster.stop_processes()
    cluster.start_processes()
    assert fetch_shell_rows(cluster, f"SELECT count(*), sum(n) FROM wh.{table_name}") == [
        (row_count, sum(range(row_count)))
    ]
    cluster.run_command(*make_backup_arguments(cluster, "create", directory / "final"))


@pytest.mark.parametrize(
    ("fault_point", "signal_number", "staging_commit_count"),
    [
        ("backup.after_restored_objects", signal.SIGCONT, 2),
        ("backup.before_restore_claim", signal.SIGCONT, 6),
        pytest.param("backup.after_restored_objects", signal.SIGKILL, 2, id="control"),
    ],
)
def test_restored_segments_survive_collection(
    start_cluster, tmp_path, fault_point, signal_number, staging_commit_count
):
    create_backup(start_cluster, tmp_path / "staging", staging_commit_count)
    create_backup(start_cluster, tmp_path / "production", 2)
    cluster = start_target(start_cluster, tmp_path)
    with pause_restore(cluster, tmp_path / "staging", fault_point, signal_number) as first_restore:
        cluster.run_command(*make_backup_arguments(cluster, "restore", tmp_path / "production"))
        wait_for_table(cluster, "production")
        append_rows(cluster, "production", 20, 30)
    assert first_restore.returncode != 0
    check_rows_after_recovery(cluster, tmp_path, "production", 30)


@pytest.mark.parametrize(
    ("fault_point", "staging_commit_count"), [("backup.before_restored_horizon", 6), ("backup.before_restored_head", 2)]
)
def test_other_backup_is_refused_after_the_copy(start_cluster, tmp_path, fault_point, staging_commit_count):
    create_backup(start_cluster, tmp_path / "staging", staging_commit_count)
    create_backup(start_cluster, tmp_path / "production", 2)
    cluster = start_target(start_cluster, tmp_path)
    with pause_restore(cluster, tmp_path / "staging", fault_point) as first_restore:
        result = cluster.run_command(*make_backup_arguments(cluster, "restore", tmp_path / "production"), check=False)
        assert result.returncode == 1
        assert "into a new cluster" in result.stderr
    assert first_restore.returncode == 0
    check_rows_after_recovery(cluster, tmp_path, "staging", 10 * staging_commit_count)


@pytest.mark.parametrize("fault_point", ["before_restore_claim", "before_restored_horizon", "before_restored_head"])
def test_resumed_restore_keeps_later_commits_of_the_same_backup(start_cluster, tmp_path, fault_point):
    create_backup(start_cluster, tmp_path / "production", 2)
    cluster = start_target(start_cluster, tmp_path)
    with pause_restore(cluster, tmp_path / "production", f"backup.{fault_point}") as first_restore:
        cluster.run_command(*make_backup_arguments(cluster, "restore", tmp_path / "production"))
        wait_for_table(cluster, "production")
        for begin in (20, 30, 40):
            append_rows(cluster, "production", begin, begin + 10, "--batch-id", begin)
        cluster.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
    assert first_restore.returncode != 0
    cluster.run_command("load", "production", cluster.directory / "production_20.csv", "--batch-id", 20, check=False)
    check_rows_after_recovery(cluster, tmp_path, "production", 50)


def test_refused_restore_does_not_block_the_interrupted_one(start_cluster, tmp_path):
    for name in ("staging", "production"):
        create_backup(start_cluster, tmp_path / name, 2)
    cluster = start_target(start_cluster, tmp_path)
    arguments = make_backup_arguments(cluster, "restore", tmp_path / "production")
    with pause_restore(cluster, tmp_path / "staging", "backup.before_restore_claim") as first_restore:
        cluster.environment["SPLITPLAN_CRASH_AT"] = "backup.before_restored_horizon"
        assert cluster.run_command(*arguments, check=False).returncode == -signal.SIGKILL
        del cluster.environment["SPLITPLAN_CRASH_AT"]
    assert first_restore.returncode == 1
    cluster.run_command(*arguments)
    check_rows_after_recovery(cluster, tmp_path, "production", 20)
