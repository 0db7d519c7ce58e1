"""Kills, restarts and restores the processes of a local cluster."""

import json
import os
import shutil
import signal
import subprocess

from harness.catalog import run_etcdctl_at
from harness.cluster import BINARY_PATH, REPOSITORY_ROOT, wait_until
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config
from harness.processes import is_running, kill_process


def get_process(cluster, name):
    return next(process for process in cluster.state["processes"] if process["name"] == name)


def find_member(cluster, is_leader):
    for process in cluster.state["processes"]:
        if process["role"] == "catalog":
            output = run_etcdctl_at(process["address"], "-w", "json", "endpoint", "status")
            for status in (entry["Status"] for entry in json.loads(output or "null") or []):
                if status.get("leader") and (status["leader"] == status["header"]["member_id"]) == is_leader:
                    return process
    return None


def restart_with_environment(cluster, name, **variables):
    """Restarts one process of the cluster with additional environment variables."""
    kill_process(get_process(cluster, name)["pid"], signal.SIGTERM)
    cluster.environment.update(variables)
    cluster.start_processes()
    for variable in variables:
        del cluster.environment[variable]


def restart_with_adjustable_clock(cluster, name):
    """Preloads tests/fault/shim.c into one process. Returns a function that sets its clock's offset in seconds."""
    library_path, control_path = cluster.directory / "shim.so", cluster.directory / "shim.control"
    compiler = next(REPOSITORY_ROOT.glob("build/env/bin/*-gcc"), "cc")
    subprocess.run([compiler, "-O2", "-shared", "-fPIC", "tests/fault/shim.c", "-ldl", "-o", library_path], check=True)
    control_path.write_bytes(bytes(4096))
    restart_with_environment(cluster, name, LD_PRELOAD=str(library_path), FAULT_CONTROL_FILE=str(control_path))

    def set_clock_offset(seconds):
        with control_path.open("r+b") as file:
            file.seek(8)
            file.write(seconds.to_bytes(8, "little", signed=True))

    return set_clock_offset


def kill_role(cluster, role):
    """Kills the process group of each process with this role."""
    for pid in cluster.list_pids(role):
        os.killpg(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, cluster.list_pids(role))))


def copy_catalog_directories(source_directory, destination_directory):
    for source in source_directory.glob("catalog-?"):
        shutil.rmtree(destination_directory / source.name, ignore_errors=True)
        shutil.copytree(source, destination_directory / source.name)


def start_unused_bucket(start_cluster):
    """Returns the settings of an empty bucket on which no coordinator runs."""
    store = start_cluster(*ONE_WORKER_OPTIONS)
    kill_role(store, "coordinator")
    return get_bucket_config(store)


def restore_catalog(cluster, settings_path):
    """`cluster up` returns only after the restore, because the coordinator refuses calls until then."""
    options = ("--data-dir", cluster.data_directory, "--settings", settings_path, *ONE_WORKER_OPTIONS)
    log_path = cluster.data_directory / "logs/coordinator-0.log"
    with subprocess.Popen([BINARY_PATH, "cluster", "up", *map(str, options)], env=cluster.environment):
        wait_until(lambda: log_path.exists() and "catalog restore" in log_path.read_text())
        cluster.run_command("catalog", "restore", "--config", cluster.data_directory / "coordinator-0/config.json")
    cluster.start_processes()
