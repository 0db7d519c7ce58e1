"""Acknowledged data survives object store disks that are full, damaged or replaced, and losses are reported."""

import json
import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, run_cluster, wait_until
from harness.deployment import run_deployment, start_hosts
from harness.metrics import fetch_metrics

UP_ARGUMENTS = ("--workers", 1, "--worker-threads", 2, "--worker-memory", "1GiB")
ROLE_LISTS = (["catalog", "coordinator", "worker"], *[["object_store"]] * 3)
SETTINGS = {"worker": {"thread_count": 2, "memory_limit_bytes": 1 << 30}}


def format_rows_query(table_name):
    """The rows take 400 KB and differ between tables."""
    return f"SELECT hash(range, '{table_name}') AS value FROM range(50000)"


def create_table(cluster, table_name):
    cluster.load_query(table_name, format_rows_query(table_name), "--create")


def assert_table_is_complete(cluster, table_name):
    """Only the first query of a table reads the object store."""
    with cluster.connect_client() as client, connect_plain_duckdb() as reference:
        expected = reference.execute(f"SELECT sum(value) FROM ({format_rows_query(table_name)})").fetchall()
        assert client.execute(f"SELECT sum(value) FROM wh.{table_name}").fetchall() == expected


def get_store_directory(host):
    return next(host.data_directory.glob("*/garage.toml")).parent


def list_block_paths(host):
    return [path for path in get_store_directory(host).glob("data/*/*/*") if not path.suffix]


def fetch_role_metrics(host, role):
    return fetch_metrics(next(process["metrics_address"] for process in host.processes if process["role"] == role))


def run_status_command(host):
    return host.run_command("cluster", "status", "--data-dir", host.data_directory, check=False)


@contextmanager
def move_store_to_small_disk(host):
    """Stops `host` and moves its blocks and metadata to a tmpfs. Yields the path of a file that can fill it."""
    host.stop_processes()
    mount_point = host.data_directory / "disk"
    mount_point.mkdir()
    command = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        'mount -t tmpfs -o size=32m disk "$0" && echo && cat',
    ]
    with subprocess.Popen([*command, mount_point], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        disk_directory = Path(f"/proc/{process.pid}/root{mount_point}")
        for name in ("data", "metadata"):
            shutil.move(get_store_directory(host) / name, disk_directory / name)
            (get_store_directory(host) / name).symlink_to(disk_directory / name)
            # LMDB resolves the links in its path, which leads here instead of into the other mount namespace.
            (mount_point / name / "db.lmdb").mkdir(parents=True)
        for name in ("data.mdb", "lock.mdb"):
            (mount_point / "metadata/db.lmdb" / name).symlink_to(disk_directory / "metadata/db.lmdb" / name)
        yield disk_directory / "padding"


def fill_disk(padding_path, free_bytes):
    padding_path.unlink(missing_ok=True)
    with padding_path.open("wb", buffering=0) as file:
        file.write(bytes(shutil.disk_usage(padding_path).free - free_bytes))


def test_full_disk_fails_load_but_not_queries_restart_or_gc(tmp_path):
    with run_cluster(tmp_path, *UP_ARGUMENTS) as cluster, move_store_to_small_disk(cluster) as padding_path:
        cluster.start_processes()
        create_table(cluster, "kept")
        create_table(cluster, "dropped")
        fill_disk(padding_path, 100_000)
        with pytest.raises(RuntimeError, match=r"status 75: .*No space left on device"):
            create_table(cluster, "retried")

        fill_disk(padding_path, 0)
        cluster.kill_process("object-store-0")
        cluster.start_processes()
        assert_table_is_complete(cluster, "kept")
        cluster.run_command("table", "drop", "dropped")
        assert json.loads(cluster.run_command("gc", "--retention", 0).stdout)["deleted_object_count"] > 0

        padding_path.unlink()
        create_table(cluster, "retried")
        assert_table_is_complete(cluster, "retried")


def test_write_needs_space_on_two_of_three_disks(tmp_path):
    with run_deployment(tmp_path, *ROLE_LISTS, settings=SETTINGS) as deployment, ExitStack() as stack:
        server_host, _, *small_hosts = deployment.hosts
        padding_paths = [stack.enter_context(move_store_to_small_disk(host)) for host in small_hosts]
        start_hosts(small_hosts)
        fill_disk(padding_paths[0], 100_000)
        create_table(server_host, "events")
        assert not list_block_paths(small_hosts[0])
        assert_table_is_complete(server_host, "events")

        fill_disk(padding_paths[1], 100_000)
        with pytest.raises(subprocess.CalledProcessError):
            Bucket(server_host).put_object("object", os.urandom(400_000))
        padding_paths[1].unlink()
        Bucket(server_host).put_object("object", os.urandom(400_000))


def test_content_that_equals_a_truncated_block_is_stored_again(tmp_path):
    with run_cluster(tmp_path, *UP_ARGUMENTS) as cluster:
        create_table(cluster, "events")
        cluster.run_command("table", "drop", "events")
        (block_path,) = list_block_paths(cluster)
        os.truncate(block_path, 4096)
        create_table(cluster, "events")
        assert list_block_paths(cluster) == [block_path]
        assert_table_is_complete(cluster, "events")


def test_host_is_ready_only_with_every_block(tmp_path):
    with run_deployment(tmp_path, *ROLE_LISTS, settings=SETTINGS) as deployment:
        server_host, old_host, empty_host, source_host = deployment.hosts

        def list_block_names(host):
            return sorted(path.name for path in list_block_paths(host))

        old_host.stop_processes()
        sql = "SELECT range % 40 AS part, hash(range) AS value FROM range(200000)"
        server_host.load_query("events", sql, "--create", "--partition-by", "part")
        expected_names = list_block_names(source_host)
        assert len(expected_names) >= 40
        status = run_status_command(source_host)
        assert status.returncode == 75
        assert "2 of 3" in json.loads(status.stdout)["missing_redundancy"]
        wait_until(lambda: fetch_role_metrics(source_host, "object_store")["cluster_storage_nodes_ok"] == 2)

        old_host.start_processes()
        assert list_block_names(old_host) == expected_names
        empty_host.stop_processes()
        shutil.rmtree(empty_host.data_directory)
        empty_host.start_processes()
        assert list_block_names(empty_host) == expected_names
        assert [run_status_command(host).returncode for host in deployment.hosts] == [0] * 4


def test_scrub_and_queries_report_damaged_objects(tmp_path):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"scrub_interval_seconds": 1}}))
    with run_cluster(tmp_path / "cluster", *UP_ARGUMENTS, "--settings", settings_path) as cluster:

        def wait_for_damaged_count(expected):
            wait_until(lambda: fetch_role_metrics(cluster, "coordinator").get("splitplan_damaged_objects") == expected)

        create_table(cluster, "lost")
        (block_path,) = list_block_paths(cluster)
        create_table(cluster, "altered")
        create_table(cluster, "deleted")
        bucket = Bucket(cluster)
        contents = {key: bucket.get_object(key) for key in bucket.list_keys(".parquet")}
        altered_key, deleted_key = (
            cluster.run_command("files", name).stdout.strip().split("/", 3)[3] for name in ("altered", "deleted")
        )
        block_path.unlink()
        bucket.put_object(altered_key, contents[altered_key][::-1])
        bucket.delete_object(deleted_key)
        with pytest.raises(RuntimeError, match=r"status 1: .*CORRUPT_OBJECT: "):
            cluster.run_command("sql", "-c", "SELECT sum(value) FROM wh.lost")
        wait_for_damaged_count(3)

        for key, content in contents.items():
            bucket.put_object(key, content)
        assert_table_is_complete(cluster, "lost")
        wait_for_damaged_count(0)
