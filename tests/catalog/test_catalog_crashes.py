"""The catalog resumes with every acknowledged write after kills at random moments of its starts and rejoins."""

import json
import os
import random
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from harness.catalog import run_etcdctl_at
from harness.cluster import BINARY_PATH, run_cluster, wait_until

MEMBER_NAMES = ["catalog-0", "catalog-1", "catalog-2"]
ROUND_COUNT = int(os.environ.get("SPLITPLAN_KILL_ROUND_COUNT", 4))


class Members:
    """Runs the catalog members of a cluster whose other processes do not write to the catalog."""

    def __init__(self, directory):
        self.directory, self.processes = directory, {}
        members = json.loads((directory / "catalog-0/config.json").read_text())["members"]
        self.addresses = {member["name"]: member["client_address"] for member in members}

    def start_members(self, *names):
        for name in set(names) - set(self.processes):
            command = [BINARY_PATH, "catalog", "run", "--config", f"{name}/config.json"]
            with (self.directory / f"logs/{name}.log").open("a") as log_file:
                process = subprocess.Popen(command, cwd=self.directory, stderr=log_file, start_new_session=True)
            self.processes[name] = process

    def kill_members(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            process.wait()

    def count_phase_changes(self):
        return sum((self.directory / f"logs/{name}.log").read_text().count("phase=") for name in MEMBER_NAMES)

    def read_value(self, name):
        """Returns None unless the member is a voter in a quorum."""
        return run_etcdctl_at(self.addresses[name], "--command-timeout=1s", "get", "test_key", "--print-value-only")

    def write_value(self, name, value):
        wait_until(lambda: run_etcdctl_at(self.addresses[name], "--command-timeout=1s", "put", "test_key", value))

    def check_recovery(self, expected_value):
        def has_every_member_answered():
            values = [self.read_value(name) for name in MEMBER_NAMES]
            assert set(values) <= {None, expected_value}
            return None not in values

        self.start_members(*MEMBER_NAMES)
        wait_until(has_every_member_answered, timeout_seconds=150)


@pytest.fixture
def members(tmp_path):
    with run_cluster(tmp_path, "--workers", 1, "--worker-threads", 1) as cluster:
        for name in ("coordinator-0", "worker-0", *MEMBER_NAMES):  # The object store keeps the ports reserved.
            cluster.kill_process(name)
        members = Members(cluster.data_directory)
        try:
            members.check_recovery("")
            yield members
        finally:
            members.kill_members(*MEMBER_NAMES)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SPLITPLAN_KILL_SEED_COUNT", 2))))
def test_catalog_resumes_after_random_kills(members, seed):
    generator = random.Random(seed)
    value = ""
    for round_index in range(ROUND_COUNT):
        first_name, second_name, third_name = generator.sample(MEMBER_NAMES, 3)
        if generator.random() < 0.3:  # A write also stores the commit index of the last promotion.
            members.write_value(second_name, value := str(round_index))
        stopped_names = generator.choice([[first_name], [first_name], MEMBER_NAMES])
        for _ in range(generator.choice([1, 1, 2])):
            members.kill_members(*stopped_names)
            last_change = members.count_phase_changes() + generator.choice([1, 1, 2, len(stopped_names) + 2])
            members.start_members(*MEMBER_NAMES)
            deadline = time.monotonic() + 3
            while members.count_phase_changes() < last_change and time.monotonic() < deadline:
                time.sleep(0.002)
            time.sleep(generator.uniform(0, 0.15))
            stopped_names = generator.choice([[second_name], [second_name], [first_name, second_name], MEMBER_NAMES])
        members.kill_members(*stopped_names)
        if generator.random() < 0.25:
            lost_name = generator.choice([first_name, second_name, third_name])
            members.kill_members(lost_name)
            shutil.rmtree(members.directory / lost_name / "data")
        time.sleep(generator.choice([0, 1]))
        members.check_recovery(value)


def test_catalog_resumes_if_it_needs_the_vote_of_a_removed_member(members):
    """catalog-0 has two voters in its member list. The other's log is longer and has its committed removal."""
    address = members.addresses["catalog-0"]
    members.write_value("catalog-0", "acknowledged")
    entries = json.loads(run_etcdctl_at(address, "-w", "json", "member", "list"))["members"]
    member_ids = {entry["name"].partition("~")[0]: f"{entry['ID']:x}" for entry in entries}
    members.kill_members("catalog-1")
    wait_until(lambda: run_etcdctl_at(address, "put", "other_key", ""))
    assert run_etcdctl_at(address, "member", "remove", member_ids["catalog-1"])
    wait_until(lambda: run_etcdctl_at(address, "put", "other_key", ""))  # Stores the commit index of the removal.
    # The copy stands for entries that a leader had not sent when it applied its own removal.
    data_directory, copy_directory = members.directory / "catalog-0/data", members.directory / "copy"
    shutil.copytree(data_directory, copy_directory)
    supervisor = psutil.Process(members.processes["catalog-2"].pid)
    (etcd,) = supervisor.children()
    supervisor.suspend()  # It would rejoin.
    run_etcdctl_at(address, "member", "remove", member_ids["catalog-2"])
    wait_until(lambda: etcd.status() == psutil.STATUS_ZOMBIE)
    members.kill_members(*MEMBER_NAMES)
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    members.check_recovery("acknowledged")
