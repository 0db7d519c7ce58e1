"""A paused `backup restore` does not damage the database that another restore has created meanwhile (B2, O10, O12)."""

import signal
import subprocess

import pytest

from bugs.faults_support import get_process_state, write_settings
from bugs.operator_support import SMALL_CLUSTER, append_rows, fetch_rows, get_config_path, run_sql
from harness.catalog import read_catalog
from harness.cluster import BINARY_PATH, wait_until


def make_backup_arguments(cluster, action, directory):
    return "backup", action, "--directory", directory, "--config", get_config_path(cluster)


OPEN_BUG = pytest.mark.xfail(reason="resumed_restore_overwrites_other_backup", strict=True, raises=RuntimeError)


@pytest.mark.parametrize(
    ("fault_point", "signal_number", "staging_commit_count"),
    [
        ("backup.after_restored_objects", signal.SIGCONT, 2),
        ("backup.before_restored_head", signal.SIGCONT, 2),
        pytest.param("backup.before_restored_horizon", signal.SIGCONT, 6, marks=OPEN_BUG),
        pytest.param("backup.after_restored_objects", signal.SIGKILL, 2, id="control"),
    ],
)
def test_restored_segments_survive_collection(
    start_cluster, tmp_path, fault_point, signal_number, staging_commit_count
):
    for name, commit_count in (("staging", staging_commit_count), ("production", 2)):
        source = start_cluster(*SMALL_CLUSTER)
        for index in range(commit_count):
            append_rows(source, name, 10 * index, 10 * index + 10)
        source.run_command(*make_backup_arguments(source, "create", tmp_path / name))
        source.stop()
    cluster = start_cluster(*SMALL_CLUSTER, "--settings", write_settings(tmp_path, maintenance={"is_disabled": True}))
    command = [BINARY_PATH, *make_backup_arguments(cluster, "restore", tmp_path / "staging")]
    environment = {**cluster.environment, "SPLITPLAN_PAUSE_AT": fault_point}
    with subprocess.Popen(command, env=environment) as first_restore:
        try:
            wait_until(lambda: get_process_state(first_restore.pid) == "T")
            result = cluster.run_command(
                *make_backup_arguments(cluster, "restore", tmp_path / "production"), check=False
            )
            if result.returncode != 0:
                assert "already has snapshot_id" in result.stderr
                return  # A refusal is also correct.
            wait_until(lambda: run_sql(cluster, "DESCRIBE wh.production").returncode == 0)
            append_rows(cluster, "production", 20, 30)
        finally:
            first_restore.send_signal(signal_number)

    read_catalog(cluster, "del", "--prefix", "database/")
    cluster.run_command("catalog", "restore", "--config", get_config_path(cluster))
    wait_until(lambda: run_sql(cluster, "DESCRIBE wh.production").returncode == 0)
    cluster.run_command("gc")
    cluster.stop()
    cluster.start()
    assert fetch_rows(cluster, "SELECT count(*), sum(n) FROM wh.production") == [(30, 435)]
    cluster.run_command(*make_backup_arguments(cluster, "create", tmp_path / "final"))
