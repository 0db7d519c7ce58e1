"""One old catalog disk loses no write, also after another member crashed between its promotion and the next unlink."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.processes import kill_process_groups
from harness.tables import load_batch, make_expected_batches, read_batches

CURRENT_MEMBER, REVERTED_MEMBER, CRASHED_MEMBER = MEMBER_NAMES = ("catalog-0", "catalog-1", "catalog-2")


def start_member(stack, cluster, name, *prefix):
    command = [*map(str, prefix), BINARY_PATH, "catalog", "run", "--config", f"{name}/config.json"]
    log_file = stack.enter_context((cluster.data_directory / f"logs/{name}.log").open("a"))
    process = subprocess.Popen(command, cwd=cluster.data_directory, stderr=log_file, start_new_session=True)
    stack.callback(kill_process_groups, process.pid)
    return process.pid


def crash_member_after_promotion(stack, cluster, crashes_before_unlink):
    """Also copies the disk of REVERTED_MEMBER. strace only delays the unlink, so that SIGKILL can precede it."""
    kill_process_groups(get_process(cluster, CRASHED_MEMBER)["pid"])
    marker_path, trace_path = (
        cluster.data_directory / f"{CRASHED_MEMBER}/data/etcd/learner",
        cluster.directory / "trace",
    )
    prefix = ["strace", "-o", trace_path, "-P", marker_path, "-e", "trace=unlink"]
    prefix += ["-e", "inject=unlink:delay_enter=30s"] * crashes_before_unlink
    pid = start_member(stack, cluster, CRASHED_MEMBER, *prefix)
    wait_until(lambda: trace_path.exists() and "unlink(" in trace_path.read_text())
    # etcd stores the commit index of the promotion only with the next write.
    cluster.run_command("token", "create", "other_user", "--tables", "shipments")
    time.sleep(0.5)
    reverted_pid = get_process(cluster, REVERTED_MEMBER)["pid"]
    os.killpg(reverted_pid, signal.SIGSTOP)
    shutil.copytree(cluster.data_directory / f"{REVERTED_MEMBER}/data", cluster.directory / "old_disk")
    os.killpg(reverted_pid, signal.SIGCONT)
    time.sleep(1)
    kill_process_groups(pid)
    assert marker_path.exists() == crashes_before_unlink


def restart_catalog_with_one_old_disk(stack, cluster):
    """The etcd of CURRENT_MEMBER takes 4 s to start. Without that, it wins some of the elections."""
    kill_process_groups(*(get_process(cluster, name)["pid"] for name in (CURRENT_MEMBER, REVERTED_MEMBER)))
    shutil.rmtree(cluster.data_directory / f"{REVERTED_MEMBER}/data")
    (cluster.directory / "old_disk").rename(cluster.data_directory / f"{REVERTED_MEMBER}/data")
    pids = [start_member(stack, cluster, name) for name in MEMBER_NAMES]
    supervisor = psutil.Process(pids[0])
    wait_until(lambda: any(child.name() == "etcd" for child in supervisor.children()))
    (etcd,) = supervisor.children()
    etcd.suspend()
    time.sleep(4)
    etcd.resume()
    time.sleep(6)


@pytest.fixture
def stack(start_cluster):
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def check_revocation(cluster, stack, crashes_before_unlink):
    load_batch(cluster, 1)
    record = json.loads(cluster.run_command("token", "create", "former_employee", "--tables", "shipments").stdout)
    crash_member_after_promotion(stack, cluster, crashes_before_unlink)
    cluster.run_command("token", "revoke", record["token_id"])
    restart_catalog_with_one_old_disk(stack, cluster)
    environment = {**cluster.environment, "SPLITPLAN_TOKEN": record["token"]}
    result = run_binary(BINARY_PATH, environment, "sql", "-c", "SELECT sum(batch) FROM wh.shipments", check=False)
    assert "UNAUTHENTICATED" in result.stderr, result.stdout + result.stderr


def check_commit(cluster, stack, crashes_before_unlink):
    load_batch(cluster, 1)
    crash_member_after_promotion(stack, cluster, crashes_before_unlink)
    load_batch(cluster, 2)
    restart_catalog_with_one_old_disk(stack, cluster)
    assert read_batches(cluster) == make_expected_batches(1, 2)


@pytest.mark.parametrize("check_write", [check_revocation, check_commit])
def test_write_survives_crash_before_unlink(start_cluster, stack, check_write):
    check_write(start_cluster(*ONE_WORKER_OPTIONS), stack, crashes_before_unlink=True)


@pytest.mark.parametrize("check_write", [check_revocation, check_commit])
def test_write_survives_crash_after_unlink_control(start_cluster, stack, check_write):
    check_write(start_cluster(*ONE_WORKER_OPTIONS), stack, crashes_before_unlink=False)
