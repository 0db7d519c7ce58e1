"""A commit that a restore discarded does not count as committed after a second restore."""

import os
import shutil
import signal
import subprocess

from harness.bucket import send_s3_request
from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process, kill_role, restart_with_environment
from harness.commands import fetch_shell_rows, start_command
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config, get_config_path, write_settings
from harness.processes import get_process_state
from harness.tables import append_rows


def replace_catalog(cluster):
    """Erases and restores the catalog, and then resumes a paused coordinator."""
    kill_role(cluster, "catalog")
    for directory in cluster.data_directory.glob("catalog-?"):
        shutil.rmtree(directory)
    (coordinator_pid,) = cluster.list_pids("coordinator")
    # `cluster up` returns only after the restore.
    with subprocess.Popen(
        [BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory], env=cluster.environment
    ):
        try:
            cluster.run_command("catalog", "restore", "--config", get_config_path(cluster))
        finally:
            os.kill(coordinator_pid, signal.SIGCONT)
    cluster.start_processes()


def list_record_keys(cluster):
    return send_s3_request(get_bucket_config(cluster), "GET", "/?list-type=2&prefix=commits").decode()


def test_discarded_batch_applies_after_second_restore(start_cluster, tmp_path):
    cluster = start_cluster(
        *ONE_WORKER_OPTIONS, "--settings", write_settings(tmp_path, maintenance={"is_disabled": True})
    )
    append_rows(cluster, "numbers", 0, 10)
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT="commit.before_record")
    path = tmp_path / "late.csv"
    path.write_text("n\n100\n")
    load_arguments = ("load", "numbers", path, "--batch-id", "late")
    with start_command(cluster, *load_arguments) as load:
        try:
            wait_until(lambda: get_process_state(get_process(cluster, "coordinator-0")["pid"]) == "T")
        finally:
            load.kill()
    replace_catalog(cluster)
    wait_until(lambda: f"commits/{1:010}/{2:020}.commit" in list_record_keys(cluster))

    append_rows(cluster, "numbers", 10, 20)

    def expire_first_restore():
        cluster.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
        return list_record_keys(cluster).count(f"commits/{2:010}/") == 2  # The fence and the head.

    wait_until(expire_first_restore, 120)
    replace_catalog(cluster)
    cluster.run_command(*load_arguments)
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.numbers WHERE n = 100") == [(1,)]
