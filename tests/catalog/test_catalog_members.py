"""A catalog member that returns with an old or empty disk must not lose acknowledged writes."""

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest

from harness.catalog import run_etcdctl
from harness.cluster import BINARY_PATH, run_cluster, wait_until

MEMBER_NAMES = ["catalog-0", "catalog-1", "catalog-2"]


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, "--workers", 1, "--worker-threads", 1) as running_cluster:
        yield running_cluster


def read_value(cluster, member_name):
    return run_etcdctl(cluster, member_name, "get", "test_key", "--print-value-only")


def write_value_and_roll_back_disk(cluster, is_disk_empty):
    """Leaves an acknowledged write on catalog-0 alone: catalog-2 missed it, and catalog-1 loses it. Both are down."""
    data_directory = cluster.data_directory / "catalog-1" / "data"
    old_directory = cluster.data_directory / "old_disk"
    os.killpg(cluster.get_pid("catalog-1"), signal.SIGSTOP)
    shutil.copytree(data_directory, old_directory)
    os.killpg(cluster.get_pid("catalog-1"), signal.SIGCONT)
    cluster.kill_process("catalog-2")
    wait_until(lambda: run_etcdctl(cluster, "catalog-0", "put", "test_key", "acknowledged"))
    cluster.kill_process("catalog-1")
    shutil.rmtree(data_directory)
    if not is_disk_empty:
        old_directory.rename(data_directory)


def assert_every_member_has_value(cluster):
    assert [read_value(cluster, name) for name in MEMBER_NAMES] == ["acknowledged"] * 3


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_stale_majority_waits_for_the_most_advanced_member(cluster, is_disk_empty):
    write_value_and_roll_back_disk(cluster, is_disk_empty)
    cluster.kill_process("catalog-0")
    with ExitStack() as stack:
        for name in MEMBER_NAMES[1:]:
            command = [BINARY_PATH, "catalog", "run", "--config", f"{name}/config.json"]
            process = stack.enter_context(subprocess.Popen(command, cwd=cluster.data_directory, stderr=subprocess.PIPE))
            stack.callback(process.terminate)
            assert b"phase=WAITING" in process.stderr.readline()
        # Plain etcd members would elect a leader and report that the key does not exist.
        assert read_value(cluster, "catalog-1") is None
    cluster.start_processes()
    assert_every_member_has_value(cluster)


def test_stale_members_rejoin_a_running_member(cluster):
    write_value_and_roll_back_disk(cluster, is_disk_empty=False)
    cluster.start_processes()
    assert_every_member_has_value(cluster)


def test_every_disk_is_replaced_in_turn(cluster):
    assert run_etcdctl(cluster, "catalog-0", "put", "test_key", "acknowledged") == "OK"
    for name in MEMBER_NAMES:
        cluster.kill_process(name)
        shutil.rmtree(cluster.data_directory / name)
        cluster.start_processes()
    assert_every_member_has_value(cluster)


@pytest.mark.parametrize("seed", range(2))
def test_catalog_resumes_after_kills_during_starts_and_rejoins(cluster, seed):
    generator = random.Random(seed)
    log_paths = [cluster.data_directory / "logs" / f"{name}.log" for name in MEMBER_NAMES]

    def count_phase_changes():
        return sum(path.read_text().count("phase=") for path in log_paths)

    for round_index in range(int(os.environ.get("SPLITPLAN_KILL_ROUND_COUNT", 4))):
        wait_until(lambda value=str(round_index): run_etcdctl(cluster, "catalog-0", "put", "test_key", value))
        # A member logs WAITING, LEARNER and VOTER, or WAITING and VOTER if it starts from its own disk.
        stopped_names = generator.choice([MEMBER_NAMES, [generator.choice(MEMBER_NAMES)]])
        last_change = count_phase_changes() + generator.randint(len(stopped_names), 2 * len(stopped_names) + 1)
        for name in stopped_names:
            cluster.kill_process(name)
        with ExitStack() as stack:
            for name in stopped_names:
                command = [BINARY_PATH, "catalog", "run", "--config", f"{name}/config.json"]
                log_file = stack.enter_context(log_paths[MEMBER_NAMES.index(name)].open("a"))
                process = subprocess.Popen(command, cwd=cluster.data_directory, stderr=log_file, start_new_session=True)
                stack.enter_context(process)
                stack.callback(os.killpg, process.pid, signal.SIGKILL)
            wait_until(lambda count=last_change: count_phase_changes() >= count, timeout_seconds=120)
            time.sleep(generator.uniform(0, 0.15))
            for name in set(MEMBER_NAMES) - set(stopped_names):
                os.killpg(cluster.get_pid(name), signal.SIGKILL)
        wait_until(lambda: all(map(cluster.has_process_exited, MEMBER_NAMES)))
        cluster.start_processes()
        assert [read_value(cluster, name) for name in MEMBER_NAMES] == [str(round_index)] * 3
