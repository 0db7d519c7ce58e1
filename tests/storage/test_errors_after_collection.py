"""A collection between two steps of an operation must not turn a fault into a non-retryable error (F1, L2, L15)."""

import concurrent.futures
import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
import time

import duckdb

from harness.cluster import BINARY_PATH

LEASE_TTL_SECONDS = 3
SMALL_CLUSTER = ("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for timeout_seconds={timeout_seconds}"
        time.sleep(0.05)


def start_command(cluster, *arguments, **variables):
    command = [BINARY_PATH, *map(str, arguments)]
    environment = {**cluster.environment, **variables}
    return subprocess.Popen(command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


class Proxy:
    """A loopback TCP proxy. After a request that contains `marker`, it holds the replies until `release_replies`."""

    def __init__(self, endpoint, marker):
        host, port = endpoint.split(":")
        self.target, self.marker = (host, int(port)), marker
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.has_request, self.is_released = threading.Event(), threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.create_connection(self.target)
                threading.Thread(target=self.copy_bytes, args=(client, server, False), daemon=True).start()
                threading.Thread(target=self.copy_bytes, args=(server, client, True), daemon=True).start()

    def copy_bytes(self, source, destination, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not is_reply and self.marker in data:
                    self.has_request.set()
                if is_reply and self.has_request.is_set() and not self.is_released.is_set():
                    self.is_released.wait(60)
                    break
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def check_rollback_with_lost_reply(start_cluster, runs_collection):
    cluster = start_cluster(*SMALL_CLUSTER)
    path = cluster.create_table("shipments", "SELECT range AS id FROM range(1000)")
    cluster.run_command("load", "shipments", path)
    connection = cluster.connect()
    proxy = Proxy(cluster.state["endpoint"], b"shipments")
    with proxy.listener:
        rollback = start_command(
            cluster, "table", "rollback", "shipments", "--snapshot", 1, SPLITPLAN_ENDPOINT=proxy.endpoint
        )
        wait_until(lambda: connection.execute("SELECT count(*) FROM wh.shipments").fetchone() == (1000,))
        if runs_collection:
            wait_until(
                lambda: json.loads(cluster.run_command("gc", "--retention", 0).stdout)["horizon_snapshot_id"] > 1
            )
        proxy.is_released.set()
        output, error = rollback.communicate(timeout=60)
    assert rollback.returncode == 0, f"the rollback committed, but exited with {rollback.returncode}: {error}"
    assert json.loads(output) == {"snapshot_id": 3}


def test_rollback_with_lost_reply(start_cluster):
    check_rollback_with_lost_reply(start_cluster, runs_collection=True)


def test_rollback_with_lost_reply_control(start_cluster):
    check_rollback_with_lost_reply(start_cluster, runs_collection=False)


@contextlib.contextmanager
def pause_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def start_two_coordinators(start_cluster, tmp_path):
    """Returns the cluster, whose commands use the second coordinator, and the endpoint of the first."""
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"is_disabled": True}}))
    cluster = start_cluster(
        *SMALL_CLUSTER, "--coordinators", 2, "--lease-ttl", LEASE_TTL_SECONDS, "--settings", settings_path
    )
    first_endpoint, cluster.environment["SPLITPLAN_ENDPOINT"] = cluster.state["endpoint"].split(",")
    return cluster, first_endpoint


def check_merge_with_expired_lease(start_cluster, tmp_path, runs_collection):
    cluster, endpoint = start_two_coordinators(start_cluster, tmp_path)
    path = cluster.create_table("shipments", "SELECT range AS id FROM range(1000)")
    with pause_processes(cluster.list_pids("worker")):
        merge = start_command(cluster, "load", "shipments", path, "--merge-on", "id", SPLITPLAN_ENDPOINT=endpoint)
        time.sleep(1.5)
        with pause_processes(cluster.list_pids("coordinator")[:1]):
            time.sleep(LEASE_TTL_SECONDS + 1.5)
            if runs_collection:
                assert json.loads(cluster.run_command("gc").stdout)["deleted_object_count"] > 0
    error = merge.communicate(timeout=120)[1]
    assert merge.returncode in (0, 75), error


def test_merge_with_expired_lease(start_cluster, tmp_path):
    check_merge_with_expired_lease(start_cluster, tmp_path, runs_collection=True)


def test_merge_with_expired_lease_control(start_cluster, tmp_path):
    check_merge_with_expired_lease(start_cluster, tmp_path, runs_collection=False)


def check_planning_with_expired_pin(start_cluster, tmp_path, runs_collection):
    cluster, endpoint = start_two_coordinators(start_cluster, tmp_path)
    # Planning reads the root of the segment tree from the second manifest, and then a leaf from the first.
    cluster.create_table("shipments", "SELECT range AS id, range % 40 AS day FROM range(1000)", "--partition-by", "day")
    cluster.run_command("load", "shipments", "--replace-where", "day = 39")
    cluster.create_table("depots", "SELECT 1 AS id")
    os.kill(cluster.list_pids("coordinator")[0], signal.SIGKILL)  # Empties its cache of manifests.
    wait_until(
        lambda: cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory, check=False).returncode
    )
    second_endpoint = cluster.environment["SPLITPLAN_ENDPOINT"]
    cluster.start_processes()
    cluster.state["endpoint"], cluster.environment["SPLITPLAN_ENDPOINT"] = endpoint, second_endpoint
    connection = cluster.connect()
    connection.execute("SELECT sum(id) FROM wh.depots").fetchall()
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        with pause_processes(cluster.list_pids("object_store")):
            result = executor.submit(lambda: connection.execute("SELECT sum(id) FROM wh.shipments").fetchone())
            time.sleep(0.5)
            stack.enter_context(pause_processes(cluster.list_pids("coordinator")[:1]))
        cluster.run_command("load", "shipments", "--replace-where", "day < 30")
        time.sleep(LEASE_TTL_SECONDS + 1.5)
        if runs_collection:
            assert json.loads(cluster.run_command("gc", "--retention", 0).stdout)["deleted_object_count"] > 0
    try:
        assert result.result()[0] in (
            sum(id for id in range(1000) if first_day <= id % 40 < 39) for first_day in (0, 30)
        )
    except duckdb.Error as error:
        assert "(retryable)" in str(error)  # noqa: PT017 (success is correct too)


def test_planning_with_expired_pin(start_cluster, tmp_path):
    check_planning_with_expired_pin(start_cluster, tmp_path, runs_collection=True)


def test_planning_with_expired_pin_control(start_cluster, tmp_path):
    check_planning_with_expired_pin(start_cluster, tmp_path, runs_collection=False)
