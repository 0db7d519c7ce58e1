"""A request that its client has repeated on another coordinator must have no effect after the command has exited."""

import contextlib
import functools
import json
import os
import signal
import socket
import subprocess
import threading
import time

import pytest

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.commands import fetch_shell_rows, run_sql
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import get_process_state, kill_process
from harness.proxy import connect_socket
from harness.tables import append_rows


class StallingProxy:
    """A loopback TCP proxy that forwards no request while `is_forwarding` is clear.

    While `is_armed` is set, the request that registers a command's lease is the last one that it forwards.
    """

    def __init__(self, target_endpoint, is_forwarding, is_armed):
        self.target = target_endpoint
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_forwarding, self.is_armed = is_forwarding, is_armed
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = connect_socket(self.target)
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for source, destination in ((client, server), (server, client)):
                    threading.Thread(
                        target=self.copy_bytes, args=(source, destination, source is client), daemon=True
                    ).start()

    def copy_bytes(self, source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_request:
                    self.is_forwarding.wait()
                    if self.is_armed.is_set() and b"writers/" in data and b"user:" in data:
                        self.is_armed.clear()
                        self.is_forwarding.clear()
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def is_port_open(address):
    host, port = address.split(":")
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


class PartitionedCoordinator:
    """Runs coordinator-0 with a StallingProxy in front of each catalog member."""

    def __init__(self, cluster):
        self.cluster = cluster
        config = json.loads((cluster.data_directory / "coordinator-0/config.json").read_text())
        self.address = config["coordinator"]["client_address"]
        self.is_forwarding, self.is_armed = threading.Event(), threading.Event()
        self.is_forwarding.set()
        self.proxies = [
            StallingProxy(endpoint, self.is_forwarding, self.is_armed) for endpoint in config["catalog"]["endpoints"]
        ]
        config["catalog"]["endpoints"] = [proxy.endpoint for proxy in self.proxies]
        config_path = cluster.directory / "coordinator.json"
        config_path.write_text(json.dumps(config))
        kill_process(get_process(cluster, "coordinator-0")["pid"], 15)
        command = [BINARY_PATH, "coordinator", "--config", config_path]
        self.process = subprocess.Popen(command, env=cluster.environment)
        wait_until(lambda: is_port_open(self.address))
        time.sleep(2)  # The coordinator finds its peer in the catalog.

    def run_command(self, has_partition, *arguments):
        """Starts the partition, and returns the result of a command that failed over from coordinator-0."""
        if not has_partition:
            return self.cluster.run_command(*arguments, check=False)
        # A client starts at a random entry, so the command, which is idempotent, runs until it starts at coordinator-0.
        endpoints = f"{self.address},{self.cluster.state['endpoint']}"
        for _ in range(20):
            self.is_armed.set()
            result = self.cluster.run_command(*arguments, "--endpoint", endpoints, check=False)
            if not self.is_forwarding.is_set():
                return result
            self.end_partition()
        pytest.skip("no command started at coordinator-0")

    def end_partition(self):
        self.is_forwarding.set()
        wait_until(lambda: is_port_open(self.address))  # The port reopens after every call has ended.
        time.sleep(1)


@pytest.fixture
def coordinator(start_cluster):
    coordinator = PartitionedCoordinator(start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2))
    yield coordinator
    coordinator.process.kill()
    coordinator.process.wait()


def check_drop(coordinator, has_partition):
    """The script `table drop staging; load staging --create`, whose first command finds no table."""
    cluster = coordinator.cluster
    result = coordinator.run_command(has_partition, "table", "drop", "staging")
    assert result.returncode == 1, result.stderr
    assert "TABLE_NOT_FOUND" in result.stderr
    append_rows(cluster, "staging", 0, 10)
    coordinator.end_partition()
    assert fetch_shell_rows(cluster, "SELECT operation FROM splitplan_snapshots('wh')") == [("append",)]
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.staging") == [(10,)]


def check_collection(coordinator, has_partition):
    cluster = coordinator.cluster
    append_rows(cluster, "facts", 0, 10)
    assert coordinator.run_command(has_partition, "gc", "--retention", 0).returncode == 0
    snapshot_id = append_rows(cluster, "facts", 10, 20)["snapshot_id"]
    cluster.run_command("load", "facts", "--replace-where", "n < 100")  # A mistake, which a rollback can undo.
    coordinator.end_partition()
    cluster.run_command("table", "rollback", "facts", "--snapshot", snapshot_id)
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.facts") == [(20,)]


def check_grant(coordinator, has_partition):
    cluster = coordinator.cluster
    append_rows(cluster, "salaries", 0, 10)
    record = json.loads(cluster.run_command("token", "create", "alice", "--tables", "routes").stdout)
    assert coordinator.run_command(has_partition, "token", "grant", record["token_id"], "salaries").returncode == 0
    cluster.run_command("token", "ungrant", record["token_id"], "salaries")
    coordinator.end_partition()
    time.sleep(2)
    assert json.loads(cluster.run_command("token", "list").stdout)[0]["tables"] == ["routes"]
    assert run_sql(cluster, "SELECT sum(n) FROM wh.salaries", record["token"]).returncode == 1


@pytest.mark.parametrize("check", [check_drop, check_collection, check_grant])
def test_abandoned_request_has_no_later_effect(coordinator, check):
    check(coordinator, has_partition=True)


@pytest.mark.parametrize("check", [check_drop, check_collection, check_grant])
def test_control_without_partition(coordinator, check):
    check(coordinator, has_partition=False)


@pytest.fixture
def replicated_cluster(start_cluster):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2)
    append_rows(cluster, "facts", 0, 10)
    return cluster


@contextlib.contextmanager
def abandon_attempt(cluster, fault_point, run_command):
    """Repeats `run_command` until it leaves coordinator-0 paused at `fault_point`, which resumes after the block.

    No check for cancellation can help a coordinator that is paused just before its catalog transaction.
    """
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT=fault_point)
    pid = get_process(cluster, "coordinator-0")["pid"]

    def run_until_paused():
        run_command()
        return get_process_state(pid) == "T"

    try:
        wait_until(run_until_paused, 120)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(3)


def test_paused_view_creation_does_not_follow_drop(replicated_cluster):
    def create_and_drop_view():
        query = "SELECT n, count(*) FROM facts GROUP BY n"
        replicated_cluster.run_command("materialized-view", "create", "totals", "--query", query)
        replicated_cluster.run_command("materialized-view", "drop", "totals")

    with abandon_attempt(replicated_cluster, "view.before_definition", create_and_drop_view):
        pass
    assert json.loads(replicated_cluster.run_command("materialized-view", "list").stdout) == []


def test_paused_grant_does_not_follow_ungrant(replicated_cluster):
    run_token_command = functools.partial(replicated_cluster.run_command, "token")
    token_id = json.loads(run_token_command("create", "alice", "--tables", "routes").stdout)["token_id"]
    with abandon_attempt(replicated_cluster, "token.before_update", lambda: run_token_command("grant", token_id, "a")):
        run_token_command("ungrant", token_id, "a")
    assert json.loads(run_token_command("list").stdout)[0]["tables"] == ["routes"]
