"""Behind the load balancer, clients leave a coordinator that has lost the object store or the workers (F6, F4)."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from fault.injector import drop_packets
from fault.testbed import start_testbed
from harness.cluster import REPOSITORY_ROOT, connect_warehouse

ROLE_LISTS = [["catalog"], ["object_store"], ["worker"], ["coordinator"], ["coordinator"], ["load_balancer"]]
SETTINGS = {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}}
SQL = "SELECT sum(id) AS total FROM wh.t"
IDLE_SESSION_COUNT = 4


def run_commands(directory, peer_role):
    """Runs in the testbed's namespaces. Prints the error of a load and of a query, which is empty after success."""
    hosts = start_testbed(directory / "logs", settings=SETTINGS, role_lists=ROLE_LISTS)
    *_, cut_coordinator, healthy_coordinator, balancer = hosts
    balancer.load_query("t", "SELECT range AS id FROM range(10)", "--create")
    input_path = directory / "input.csv"
    input_path.write_text("id\n1\n")
    # After this restart, the sessions are on the other coordinator, as they are once they have failed over.
    cut_coordinator.end_processes(15)
    sessions = [balancer.connect_client(threads=1) for _ in range(IDLE_SESSION_COUNT)]
    cut_coordinator.start_processes()
    connect_warehouse(f"{cut_coordinator.name}:7410", balancer.token, balancer.ca_path).execute(SQL).close()
    address_pairs = [(peer.name, cut_coordinator.name) for peer in hosts if peer_role in (peer.role, "all")]
    with drop_packets([*address_pairs, *(pair[::-1] for pair in address_pairs)]):
        arguments = ("load", "t", input_path) if peer_role == "object_store" else ("sql", "-c", SQL)
        errors = [balancer.run_command(*arguments, check=False).stderr]
        healthy_endpoint = f"{healthy_coordinator.name}:7410"
        errors.append(balancer.run_command(*arguments, "--endpoint", healthy_endpoint, check=False).stderr)
    del sessions
    print(json.dumps(errors))


def check_commands(directory, peer_role):
    environment = os.environ | {"PYTHONPATH": f"{REPOSITORY_ROOT}/tests:{REPOSITORY_ROOT}/python"}
    command = [sys.executable, __file__, directory, peer_role]
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True, timeout=600).stdout
    balancer_error, healthy_coordinator_error = json.loads(output)
    assert healthy_coordinator_error == ""
    assert balancer_error == ""


@pytest.mark.parametrize("peer_role", ["object_store", "worker"])
def test_command_leaves_a_coordinator_that_is_cut_off_from_one_role(tmp_path, peer_role):
    check_commands(tmp_path, peer_role)


@pytest.mark.parametrize("peer_role", ["none", "catalog", "all"])
def test_command_succeeds_with_another_partition_control(tmp_path, peer_role):
    check_commands(tmp_path, peer_role)


if __name__ == "__main__":
    run_commands(Path(sys.argv[1]), sys.argv[2])
