"""A commit or collection of a lost database does not change the bucket or the catalog that replaced its own."""

import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import threading

import pytest

from harness.bucket import Bucket
from harness.catalog import read_catalog
from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process, restart_with_environment, start_unused_bucket
from harness.commands import fetch_shell_rows, run_sql, start_command
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path, write_json, write_settings
from harness.processes import get_process_state, kill_process
from harness.tables import append_rows
from harness.throttling_proxy import ThrottlingProxy

COLLECTION_ARGUMENTS = ("gc", "--retention", 0, "--batch-id-retention", 0)


def start_manual_cluster(start_cluster, tmp_path, **settings):
    settings_path = write_settings(tmp_path, maintenance={"is_disabled": True}, **settings)
    return start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)


@contextlib.contextmanager
def pause_command(cluster, fault_point, *arguments):
    """Runs the block while the coordinator is stopped at `fault_point`, and then waits for the command."""
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT=fault_point)
    coordinator_pid = get_process(cluster, "coordinator-0")["pid"]
    with start_command(cluster, *arguments) as command:
        try:
            wait_until(lambda: get_process_state(coordinator_pid) == "T")
            yield command
        finally:
            os.kill(coordinator_pid, signal.SIGCONT)
        command.communicate(timeout=300)


def clear_bucket(bucket):
    while keys := bucket.list_keys():
        for key in keys:
            bucket.delete_object(key)


def run_backup_command(cluster, action):
    cluster.run_command(
        "backup", action, "--directory", cluster.directory / "backup", "--config", get_config_path(cluster)
    )


def create_outdated_backup(cluster):
    """Afterwards, a collection would delete the backup's segments, manifests and commit records."""
    append_rows(cluster, "numbers", 0, 10, "--batch-id", "first")
    append_rows(cluster, "numbers", 10, 20, "--batch-id", "second")
    run_backup_command(cluster, "create")
    cluster.run_command("table", "drop", "numbers")
    for begin in range(3):
        append_rows(cluster, "other", begin, begin + 1)


def list_database_keys(bucket):
    return {key for key in bucket.list_keys() if not key.startswith(("query_history/", "catalog_clusters/"))}


def replace_database(cluster, bucket):
    """Returns the keys of the restored bucket."""
    clear_bucket(bucket)
    read_catalog(cluster, "del", "--prefix", "database/")
    run_backup_command(cluster, "restore")
    return list_database_keys(bucket)


def wait_for_restored_rows(cluster):
    wait_until(lambda: run_sql(cluster, "DESCRIBE wh.numbers").returncode == 0)
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.numbers") == [(20,)]


def repeat_first_batch(cluster):
    return cluster.run_command(
        "load", "numbers", cluster.directory / "numbers_0.csv", "--create", "--batch-id", "first", check=False
    )


def check_restored_database(cluster, restored_keys):
    # The coordinator writes for the restored database only after every call for the lost one has ended.
    wait_until(lambda: repeat_first_batch(cluster).returncode == 0)
    assert json.loads(repeat_first_batch(cluster).stdout)["snapshot_id"] == 1
    assert list_database_keys(Bucket(cluster)) == restored_keys
    wait_for_restored_rows(cluster)


def list_log_keys(cluster):
    prefixes = ("commits/", "horizons/", "expired_batches/", "epoch_starts/", "database_id/")
    return {key for key in Bucket(cluster).list_keys() if key.startswith(prefixes)}


@pytest.mark.parametrize("fault_point", ["before_manifest", "before_swap", "before_record", "before_record_copy"])
def test_replaced_bucket_has_no_commit_record(start_cluster, tmp_path, fault_point):
    cluster = start_manual_cluster(start_cluster, tmp_path)
    append_rows(cluster, "numbers", 0, 10)
    path = tmp_path / "late.csv"
    path.write_text("n\n100\n")
    with pause_command(cluster, f"commit.{fault_point}", "load", "numbers", path):
        clear_bucket(Bucket(cluster))
    assert list_log_keys(cluster) == set()


def test_first_commit_does_not_overwrite_restored_record(start_cluster, tmp_path):
    source, cluster = (start_manual_cluster(start_cluster, tmp_path) for _ in range(2))
    append_rows(source, "numbers", 0, 20)
    run_backup_command(source, "create")
    (cluster.directory / "backup").symlink_to(source.directory / "backup")
    path = tmp_path / "late.csv"
    path.write_text("n\n100\n")
    with pause_command(cluster, "commit.before_record", "load", "late", path, "--create") as command:
        command.kill()
        replace_database(cluster, Bucket(cluster))
    wait_for_restored_rows(cluster)
    record_key = f"commits/{1:010}/{1:020}.commit"
    assert Bucket(cluster).get_object(record_key) == Bucket(source).get_object(record_key)


@pytest.mark.parametrize("fault_point", ["before_deletion", "before_batch_expiry"])
def test_collection_does_not_change_restored_database(start_cluster, tmp_path, fault_point):
    cluster = start_manual_cluster(start_cluster, tmp_path)
    create_outdated_backup(cluster)
    with pause_command(cluster, f"collection.{fault_point}", *COLLECTION_ARGUMENTS) as command:
        command.kill()  # Its retry would be a collection of the restored database.
        restored_keys = replace_database(cluster, Bucket(cluster))
    check_restored_database(cluster, restored_keys)


def test_background_collection_does_not_advance_restored_horizon(start_cluster, tmp_path):
    cluster = start_manual_cluster(start_cluster, tmp_path)
    create_outdated_backup(cluster)
    kill_process(get_process(cluster, "coordinator-0")["pid"], signal.SIGTERM)
    config = json.loads(get_config_path(cluster).read_text())
    config["maintenance"] = {"retention_seconds": 0, "collection_interval_seconds": 1}
    command = [BINARY_PATH, "coordinator", "--config", write_json(tmp_path / "coordinator.json", config)]
    environment = {**cluster.environment, "SPLITPLAN_PAUSE_AT": "collection.before_horizon"}
    with subprocess.Popen(command, env=environment, start_new_session=True) as coordinator:
        try:
            wait_until(lambda: get_process_state(coordinator.pid) == "T")
            replace_database(cluster, Bucket(cluster))
            coordinator.send_signal(signal.SIGCONT)
            wait_for_restored_rows(cluster)
            assert append_rows(cluster, "numbers", 20, 30)["snapshot_id"] == 4
        finally:
            os.killpg(coordinator.pid, signal.SIGKILL)


@pytest.mark.parametrize(
    ("request_pattern", "is_delivered"),
    [
        ("PUT .*/commits/", True),
        ("PUT .*/horizons/", True),
        ("PUT .*/expired_batches/", True),
        ("POST .*delete", False),
        pytest.param(
            "POST .*delete", True, marks=pytest.mark.xfail(reason="paused_commit_enters_replaced_bucket", strict=True)
        ),
    ],
)
def test_delayed_request_does_not_change_restored_database(start_cluster, tmp_path, request_pattern, is_delivered):
    """A proxy holds one request during the replacement, and then forwards it or answers SlowDown."""
    bucket_config = start_unused_bucket(start_cluster)
    held_threads, is_released, lock = [], threading.Event(), threading.Lock()

    def hold_request(method, path):
        with lock:
            if held_threads or not re.match(request_pattern, f"{method} {path}"):
                return False
            os.kill(coordinator_pid, signal.SIGSTOP)
            held_threads.append(threading.current_thread())
        is_released.wait()
        return not is_delivered

    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        object_store = {**bucket_config, "endpoints": [f"http://127.0.0.1:{proxy.server_port}"]}
        cluster = start_manual_cluster(start_cluster, tmp_path, object_store=object_store)
        coordinator_pid = get_process(cluster, "coordinator-0")["pid"]
        bucket = Bucket(cluster)
        bucket.config = bucket_config
        try:
            create_outdated_backup(cluster)
            proxy.throttle_requests(hold_request)
            arguments = ("table", "drop", "other") if "commits" in request_pattern else COLLECTION_ARGUMENTS
            with start_command(cluster, *arguments) as command:
                wait_until(lambda: held_threads)
                command.kill()
            restored_keys = replace_database(cluster, bucket)
            is_released.set()
            held_threads[0].join()
            os.kill(coordinator_pid, signal.SIGCONT)
            check_restored_database(cluster, restored_keys)
        finally:
            is_released.set()
            os.kill(coordinator_pid, signal.SIGCONT)
            cluster.stop_processes()
            proxy.shutdown()


def test_commit_succeeds_if_store_refuses_copy(start_cluster, tmp_path):
    bucket_config = start_unused_bucket(start_cluster)
    request_counts = collections.Counter()

    def is_first_record_write(method, path):
        request_counts[method, path] += 1
        return method == "PUT" and "/commits/" in path and request_counts[method, path] == 1

    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        object_store = {**bucket_config, "endpoints": [f"http://127.0.0.1:{proxy.server_port}"]}
        cluster = start_manual_cluster(start_cluster, tmp_path, object_store=object_store)
        try:
            proxy.throttle_requests(is_first_record_write, error_status=501)
            append_rows(cluster, "numbers", 0, 10)
            assert len(Bucket(cluster).list_keys(".commit")) == 1
            wait_until(lambda: not Bucket(cluster).list_keys(".staged"))
        finally:
            cluster.stop_processes()
            proxy.shutdown()
