"""After the documented addition of a fourth object store host, `cluster status` succeeds on the first three."""

import json
import shutil
import subprocess
import time

import duckdb

from harness.cluster import BINARY_PATH, wait_until
from harness.hosts import RevertibleDeployment


def count_active_layouts(data_directory):
    (config_path,) = data_directory.glob("object-store-*/garage.toml")
    command = [
        BINARY_PATH.parents[1] / "libexec/garage",
        "--config",
        config_path,
        "json-api",
        "GetClusterLayoutHistory",
    ]
    history = json.loads(subprocess.run(command, check=True, capture_output=True, timeout=60).stdout)
    return sum(version["status"] != "Historical" for version in history["versions"])


def check_status_after_addition(directory, restarts_hosts):
    path = directory / "rows.parquet"
    duckdb.connect().execute(f"COPY (SELECT range % 60 AS day, hash(range) AS value FROM range(60000)) TO '{path}'")
    with RevertibleDeployment(directory) as deployment:
        *stores, front = deployment.add_hosts(*[["object_store"]] * 3, ["catalog", "coordinator", "worker"])
        deployment.start_hosts(*stores, front)
        deployment.start_hosts(stores[0], *deployment.add_hosts(["object_store"]))
        for name in stores if restarts_hosts else ():
            deployment.stop_host(name)
            deployment.start_host(name)
        deployment.run_command("load", "shipments", path, "--create", "--partition-by", "day")
        # Garage writes to the replicas of both layouts until every host has synchronized the new one.
        time.sleep(10)
        deployment.run_command("load", "shipments", path)
        time.sleep(10)
        for name in stores:
            deployment.run_command("cluster", "status", "--data-dir", directory / name)


def test_status_succeeds_after_addition(tmp_path):
    check_status_after_addition(tmp_path, restarts_hosts=False)


def test_status_succeeds_after_addition_and_restarts_control(tmp_path):
    check_status_after_addition(tmp_path, restarts_hosts=True)


def test_replaced_disk_with_bundle_from_before_addition_has_every_block(tmp_path):
    path = tmp_path / "rows.parquet"
    duckdb.connect().execute(f"COPY (SELECT range % 60 AS day, hash(range) AS value FROM range(60000)) TO '{path}'")
    with RevertibleDeployment(tmp_path) as deployment:
        *stores, front = deployment.add_hosts(*[["object_store"]] * 3, ["catalog", "coordinator", "worker"])
        deployment.start_hosts(*stores, front)
        name, bundle_directory = stores[1], tmp_path / "generated/hosts"
        old_bundle = (bundle_directory / f"{name}.json").read_bytes()
        deployment.start_hosts(stores[0], *deployment.add_hosts(*[["object_store"]] * 2))
        (bundle_directory / f"{name}.json").write_bytes(old_bundle)
        # Garage writes to the replicas of both layouts until every host has synchronized the new one.
        wait_until(lambda: count_active_layouts(tmp_path / name) == 1, timeout_seconds=180)
        deployment.run_command("load", "shipments", path, "--create", "--partition-by", "day")
        expected_blocks = deployment.list_blocks(name)
        assert expected_blocks
        deployment.stop_host(name)
        shutil.rmtree(tmp_path / name)
        deployment.start_host(name)
        assert deployment.list_blocks(name) >= expected_blocks
        deployment.run_command("cluster", "status", "--data-dir", tmp_path / name)
