"""`splitplan cluster up`, `status` and `down`, and the metrics and logs of the processes."""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import duckdb
import psutil
import pytest

from harness.cluster import LocalCluster, run_cluster
from harness.metrics import fetch_metrics

PORTS_PER_NODE = 4
UNIX_ADDRESS_BYTES = 108


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--workers", 2, "--coordinators", 2, "--load-balancer", "--worker-memory", "1GiB")
    with run_cluster(tmp_path_factory.mktemp("cluster") / 'a "quoted" $name', *arguments) as running_cluster:
        running_cluster.up_arguments = ()
        running_cluster.load_query("numbers", "SELECT range AS n FROM range(100)", "--create")
        yield running_cluster


def assert_data_is_readable(cluster):
    with cluster.connect_client() as client:
        assert client.execute("SELECT sum(n) FROM wh.numbers").fetchone() == (4950,)


def get_status(cluster):
    """Returns the exit status of `cluster status` and the names of the stopped processes."""
    result = cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory, check=False)
    assert cluster.token not in result.stdout
    processes = json.loads(result.stdout)["processes"]
    return result.returncode, {process["name"] for process in processes if not process["is_running"]}


def get_start_ids(cluster):
    """Unlike a pid, a start_id always changes when a process restarts."""
    return {process["name"]: process["start_id"] for process in cluster.processes}


def test_record_is_private_and_lists_every_role(cluster):
    assert (cluster.data_directory / "cluster.json").stat().st_mode & 0o777 == 0o600
    expected_counts = {"catalog": 3, "object_store": 1, "worker": 2, "coordinator": 2, "load_balancer": 1}
    assert {role: len(cluster.list_pids(role)) for role in expected_counts} == expected_counts
    assert get_status(cluster) == (0, set())


def test_down_on_copied_directory_leaves_original_running(cluster, tmp_path):
    (tmp_path / "cluster.json").write_bytes((cluster.data_directory / "cluster.json").read_bytes())
    cluster.run_command("cluster", "down", "--data-dir", tmp_path)
    assert get_status(cluster) == (0, set())


def test_processes_use_loopback_only(cluster):
    parents = [psutil.Process(pid) for pid in cluster.list_pids()]
    processes = parents + [child for parent in parents for child in parent.children()]
    hosts = {connection.laddr.ip for process in processes for connection in process.net_connections()}
    assert {host.removeprefix("::ffff:") for host in hosts} == {"127.0.0.1"}


def test_concurrent_up_restarts_only_missing_processes(cluster):
    previous_ids = get_start_ids(cluster)
    killed_names = {"catalog-1", "object-store-0", "worker-0", "coordinator-1", "load-balancer-0"}
    for name in killed_names:
        cluster.kill_process(name)
    assert get_status(cluster) == (75, killed_names)
    with ThreadPoolExecutor() as executor:
        list(executor.map(LocalCluster.start_processes, [cluster] * 3))
    assert {name for name, start_id in get_start_ids(cluster).items() if start_id != previous_ids[name]} == killed_names
    config = json.loads((cluster.data_directory / "worker-0" / "config.json").read_text())
    assert int(config["worker"]["memory_limit_bytes"]) == 1 << 30
    assert_data_is_readable(cluster)


def test_worker_count_changes(cluster):
    for worker_count in (3, 2):
        cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, "--workers", worker_count)
        cluster.start_processes()
        assert len(cluster.list_pids("worker")) == worker_count
        assert_data_is_readable(cluster)


def occupy_port(address):
    """Takes PortAllocator's reservation while it binds, because another cluster may be about to bind `address`."""
    port = int(address.split(":")[1])
    with socket.socket(socket.AF_UNIX) as reservation:
        reservation.bind(f"\0splitplan-ports-{port - port % PORTS_PER_NODE}".ljust(UNIX_ADDRESS_BYTES, "\0"))
        return socket.create_server(("127.0.0.1", port))


def test_port_of_a_killed_process_stays_reserved(cluster):
    (address,) = (process["address"] for process in cluster.processes if process["name"] == "worker-0")
    cluster.kill_process("worker-0")
    with pytest.raises(OSError, match="in use"):
        occupy_port(address)
    cluster.start_processes()


def test_restart_keeps_data_and_avoids_occupied_ports(cluster):
    previous_token = cluster.token
    cluster.stop_processes()
    with ExitStack() as listeners:
        for process in cluster.processes:
            address = process["address"]
            if process["role"] == "catalog":  # Its only port is the supervisor's.
                config = json.loads((cluster.data_directory / process["name"] / "config.json").read_text())
                address = next(item for item in config["members"] if item["name"] == config["name"])[
                    "supervisor_address"
                ]
            with suppress(OSError):  # The cluster of another test can reserve the port first.
                listeners.enter_context(occupy_port(address))
        assert get_status(cluster) == (75, set(get_start_ids(cluster)))
        cluster.start_processes()
    assert cluster.token == previous_token
    assert_data_is_readable(cluster)


def test_metrics_count_calls_by_code(cluster):
    assert_data_is_readable(cluster)
    cluster.run_command("pins", check=False, env={**cluster.get_environment(), "SPLITPLAN_TOKEN": "invalid"})
    addresses = [process["metrics_address"] for process in cluster.processes if "metrics_address" in process]
    samples = {name for address in addresses for name, value in fetch_metrics(address).items() if value > 0}
    assert samples >= {
        'splitplan_calls_total{code="OK",method="Execute"}',
        'splitplan_calls_total{code="UNAUTHENTICATED",method="ListPins"}',
        'splitplan_call_duration_seconds_count{method="RunTasks"}',
        "process_cpu_seconds_total",
        "process_resident_memory_bytes",
    }


def test_log_has_query_ids_and_no_private_values(cluster):
    with cluster.connect_client() as client, pytest.raises(duckdb.Error, match="private-value"):
        client.execute("SELECT sum((n || 'private-value')::INTEGER) FROM wh.numbers").fetchall()
    logs = "".join(path.read_text() for path in (cluster.data_directory / "logs").iterdir())
    assert "private-value" not in logs
    assert any(json.loads(line).get("query_id") for line in logs.splitlines() if "query_id=" in line)


def test_down_ignores_a_reused_pid(tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        record = {"name": "worker-0", "role": "worker", "pid": unrelated_process.pid, "start_id": "earlier"}
        (tmp_path / "cluster.json").write_text(json.dumps({"processes": [record]}))
        LocalCluster(tmp_path).run_command("cluster", "down", "--data-dir", tmp_path)
    assert unrelated_process.returncode == 0


def test_port_option(tmp_path):
    with socket.socket() as reservation:  # The kernel gives a bound port only to a process that names it.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        with socket.create_server(("127.0.0.1", port)), pytest.raises(RuntimeError, match="status 1: INVALID_ARGUMENT"):
            LocalCluster(tmp_path, "--port", port).start_processes()
        with run_cluster(tmp_path, "--port", port, "--workers", 1) as running_cluster:
            assert running_cluster.endpoint == f"127.0.0.1:{port}"


@pytest.mark.parametrize("arguments", [("status",), ("down",), ("up", "--workers", 0), ("up", "--worker-memory", "x")])
def test_invalid_invocation_creates_nothing(tmp_path, arguments):
    result = LocalCluster(tmp_path).run_command("cluster", *arguments, "--data-dir", tmp_path / "new", check=False)
    assert result.returncode == 1
    assert not (tmp_path / "new").exists()
