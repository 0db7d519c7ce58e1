"""`deploy up` on a replaced disk succeeds only once the host has every block."""

import contextlib
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psutil

from harness.hosts import Deployment

FRONT_ROLES = ["catalog", "coordinator", "worker"]
PAUSE_SECONDS = 13


def load_table(deployment, partition_count):
    """Each partition takes one block."""
    query = f"SELECT range % {partition_count} AS part, hash(range) AS value FROM range({partition_count * 1000})"
    path = deployment.directory / "rows.parquet"
    duckdb.connect().execute(f"COPY ({query}) TO '{path}'")
    deployment.run_command("load", "shipments", path, "--create", "--partition-by", "part", "--memory-limit", "1GB")


def is_launching_repair(data_directory):
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            command = " ".join(child.cmdline())
            if "LaunchRepairOperation" in command and f"{data_directory}/" in command:
                return True
    return False


def replace_disk(deployment, name, pause_count=0):
    """Returns the number of blocks that the host has lost, once `deploy up` and `cluster status` have succeeded.

    The launcher starts two repairs of the tables. One stall ends both on a large store; a small one needs two stalls.
    """
    data_directory, expected_blocks = deployment.directory / name, deployment.list_blocks(name)
    deployment.stop_host(name)
    shutil.rmtree(data_directory)
    time.sleep(3)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(deployment.start_host, name, "--timeout", 300)
        for _ in range(pause_count):
            for expected_state in (True, False):
                while not start.done() and is_launching_repair(data_directory) != expected_state:
                    time.sleep(0.001)
            processes = json.loads((data_directory / "cluster.json").read_text())["processes"]
            pid = next(process["pid"] for process in processes if process["role"] == "object_store")
            os.kill(pid, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            os.kill(pid, signal.SIGCONT)
        start.result()
    assert deployment.get_status_code(name) == 0
    return len(expected_blocks - deployment.list_blocks(name))


def replace_disk_of_sixth_host(directory, added_host_count):
    with Deployment(directory) as deployment:
        front, *stores = deployment.add_hosts(FRONT_ROLES, *[["object_store"]] * (6 - added_host_count))
        deployment.start_hosts(front, *stores)
        if added_host_count:
            added_stores = deployment.add_hosts(*[["object_store"]] * added_host_count)
            deployment.start_hosts(stores[0], *added_stores)
            stores += added_stores
        load_table(deployment, partition_count=120)
        assert replace_disk(deployment, stores[-1]) == 0


def replace_disk_of_third_host(directory, pause_count):
    with Deployment(directory) as deployment:
        front, *stores = deployment.add_hosts(FRONT_ROLES, *[["object_store"]] * 3)
        deployment.start_hosts(front, *stores)
        load_table(deployment, partition_count=400)
        assert replace_disk(deployment, stores[2], pause_count) == 0


def test_replaced_disk_of_added_host_has_every_block(tmp_path):
    replace_disk_of_sixth_host(tmp_path, added_host_count=3)


def test_replaced_disk_of_original_host_has_every_block_control(tmp_path):
    replace_disk_of_sixth_host(tmp_path, added_host_count=0)


def test_replaced_disk_of_stalling_host_has_every_block(tmp_path):
    replace_disk_of_third_host(tmp_path, pause_count=2)


def test_replaced_disk_has_every_block_control(tmp_path):
    replace_disk_of_third_host(tmp_path, pause_count=0)
