"""A deployment with TLS, a load balancer and a replicated object store."""

import http.client
import json
import shutil
import socket
import ssl
from contextlib import suppress

import duckdb
import psutil
import pytest

from harness.cluster import run_cluster, wait_until
from harness.deployment import run_deployment, start_hosts
from harness.metrics import fetch_metrics

STORAGE_ROLES = ["catalog", "object_store"]
COMPUTE_ROLES = ["coordinator", "worker"]
ROW_COUNT = 100_000
ETCD_PEER_PORT = 7432
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"


def load_numbers(host):
    host.load_query("numbers", f"SELECT range AS n FROM range({ROW_COUNT})", "--create")


def assert_hybrid_query_succeeds(host):
    with host.connect_client() as client:
        client.execute(f"CREATE TABLE keys AS SELECT range AS n FROM range(0, {ROW_COUNT}, 7)")
        total = client.execute("SELECT sum(n) FROM wh.numbers JOIN keys USING (n)").fetchone()[0]
    assert total == sum(range(0, ROW_COUNT, 7))


def kill_host(host):
    for process in host.processes:
        host.kill_process(process["name"])


def is_request_answered(host, port, client_certificate_path):
    context = ssl.create_default_context(cafile=host.ca_path)
    context.set_alpn_protocols(["h2"])
    if client_certificate_path:
        context.load_cert_chain(client_certificate_path)
    with socket.create_connection((host.name, port), timeout=30) as connection:
        try:
            with context.wrap_socket(connection, server_hostname=host.name) as stream:
                stream.sendall(b"GET /version HTTP/1.0\r\n\r\n" if port == ETCD_PEER_PORT else HTTP2_PREFACE)
                return stream.recv(1) != b""
        except (ssl.SSLError, ConnectionError):
            return False


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    role_lists = [STORAGE_ROLES] * 3 + [COMPUTE_ROLES] * 2 + [["load_balancer"]]
    with run_deployment(tmp_path_factory.mktemp("deployment"), *role_lists) as running_deployment:
        load_numbers(running_deployment.hosts[0])
        yield running_deployment


@pytest.fixture(scope="module")
def external_store_host(tmp_path_factory):
    """A second deployment, of one host, whose S3 endpoint is the object store of a local cluster."""
    with run_cluster(tmp_path_factory.mktemp("store"), "--workers", 1) as store:
        store.kill_process("coordinator-0")
        config = json.loads((store.data_directory / "worker-0" / "config.json").read_text())
        settings = {"object_store": config["object_store"]}
        directory = tmp_path_factory.mktemp("external")
        with run_deployment(directory, ["catalog", *COMPUTE_ROLES], settings=settings) as running_deployment:
            yield running_deployment.hosts[0]


def test_query_runs_through_load_balancer(deployment):
    assert deployment.hosts[0].endpoint == f"{deployment.hosts[5].name}:7400"
    assert_hybrid_query_succeeds(deployment.hosts[0])


def test_external_object_store(external_store_host):
    load_numbers(external_store_host)
    assert_hybrid_query_succeeds(external_store_host)


@pytest.mark.parametrize(
    ("host_index", "port"),
    [(3, 7411), (3, 7421), (0, 7430), (0, 7431), (0, ETCD_PEER_PORT)],
    ids=["coordinator_internal", "worker", "etcd_client", "catalog_supervisor", "etcd_peer"],
)
def test_internal_port_requires_cluster_certificate(deployment, external_store_host, host_index, port):
    host = deployment.hosts[host_index]
    assert is_request_answered(host, port, deployment.hosts[4].data_directory / "host.pem")
    assert not is_request_answered(host, port, None)
    assert not is_request_answered(host, port, external_store_host.data_directory / "host.pem")


@pytest.mark.parametrize("has_token", [False, True])
def test_object_store_refuses_user(deployment, has_token):
    host = deployment.hosts[0]
    headers = {"Authorization": f"Bearer {host.create_token('analyst')}"} if has_token else {}
    connection = http.client.HTTPSConnection(host.name, 7440, context=ssl.create_default_context(cafile=host.ca_path))
    connection.request("GET", "/splitplan?list-type=2", headers=headers)
    assert connection.getresponse().status in (400, 403)


def test_coordinator_refuses_plaintext_client(deployment):
    host = deployment.hosts[0]
    result = host.run_command("pins", check=False, env={**host.get_environment(), "SPLITPLAN_CA_FILE": ""})
    assert result.stderr.startswith("UNAVAILABLE")


def test_client_refuses_untrusted_coordinator(deployment, external_store_host):
    host = deployment.hosts[0]
    environment = {**host.get_environment(), "SPLITPLAN_CA_FILE": str(external_store_host.ca_path)}
    result = host.run_command("pins", check=False, env=environment)
    assert (result.returncode, result.stderr.split(":")[0]) == (1, "UNAUTHENTICATED")


def test_bundle_holds_only_the_secrets_of_its_roles(deployment):
    state = json.loads((deployment.hosts[0].generated_directory / "secrets.json").read_text())
    settings = state["topology"]["settings"]
    secrets = {
        "authority": state["authority"]["private_key"].splitlines()[2],
        "token": settings["security"]["token_secret"],
        "s3": settings["object_store"]["secret_access_key"],
        "garage": state["topology"]["garage_rpc_secret"],
    }
    for host_index, expected_names in [(0, {"s3", "garage"}), (3, {"s3", "token"}), (5, set())]:
        path = deployment.hosts[host_index].bundle_path
        assert {name for name, secret in secrets.items() if secret in path.read_text()} == expected_names
        assert path.stat().st_mode & 0o777 == 0o600


def test_data_directory_of_another_cluster_is_refused(deployment, external_store_host):
    host = deployment.hosts[3]
    for arguments in [("deploy", "up", "--bundle", external_store_host.bundle_path), ("cluster", "up")]:
        result = host.run_command(*arguments, "--data-dir", host.data_directory, check=False)
        assert result.stderr.startswith("INVALID_ARGUMENT")
    assert host.run_command("cluster", "status", "--data-dir", host.data_directory).returncode == 0


def test_session_survives_the_loss_of_either_coordinator(deployment):
    with deployment.hosts[0].connect_client() as client:
        for host in deployment.hosts[3:5]:
            host.kill_process(f"coordinator-{host.name}")
            assert client.execute("SELECT max(abs(n)) FROM wh.numbers").fetchone() == (ROW_COUNT - 1,)
            host.start_processes()


def test_sessions_leave_a_paused_coordinator(deployment):
    clients = [deployment.hosts[0].connect_client() for _ in range(2)]
    process = psutil.Process(deployment.hosts[3].list_pids("coordinator")[0])
    process.suspend()
    try:
        for client in clients:
            assert client.execute("SELECT max(abs(n)) FROM wh.numbers").fetchone() == (ROW_COUNT - 1,)
    finally:
        process.resume()


def test_load_balancer_closes_connections_to_a_paused_coordinator(deployment):
    context = ssl.create_default_context(cafile=deployment.hosts[0].ca_path)
    context.set_alpn_protocols(["h2"])
    name = deployment.hosts[5].name
    processes = [psutil.Process(host.list_pids("coordinator")[0]) for host in deployment.hosts[3:5]]
    with context.wrap_socket(socket.create_connection((name, 7400), timeout=120), server_hostname=name) as stream:
        try:
            for process in processes:
                process.suspend()
            with suppress(ssl.SSLError, ConnectionError):
                stream.makefile("rb").read()  # Raises TimeoutError if the connection stays open.
        finally:
            for process in processes:
                process.resume()
    wait_until(lambda: deployment.hosts[0].run_command("pins", check=False).returncode == 0)


def test_worker_joins_and_drains(deployment):
    deployment.add_hosts(["worker"])
    new_host = deployment.hosts[-1]
    for host in deployment.hosts[3:5]:
        psutil.Process(host.list_pids("worker")[0]).terminate()

    def has_new_worker_run_tasks():
        assert_hybrid_query_succeeds(new_host)
        return 'splitplan_calls_total{code="OK",method="RunTasks"}' in fetch_metrics(f"{new_host.name}:7423")

    wait_until(has_new_worker_run_tasks)
    for host in deployment.hosts[3:5]:
        host.stop_processes()
        host.start_processes()
    new_host.stop_processes()
    assert_hybrid_query_succeeds(new_host)


def test_storage_host_returns_with_an_empty_disk(deployment):
    host = deployment.hosts[0]
    kill_host(host)
    shutil.rmtree(host.data_directory)
    deployment.hosts[3].load_query("during_outage", "SELECT 42 AS n", "--create")
    host.start_processes()
    kill_host(deployment.hosts[1])
    with host.connect_client() as client:
        assert client.execute("FROM wh.during_outage").fetchall() == [(42,)]
    deployment.hosts[1].start_processes()


def test_data_and_revocations_survive_a_crash_of_every_host(deployment):
    hosts = deployment.hosts[:6]
    created = json.loads(hosts[0].run_command("token", "create", "former", "--tables", "*").stdout)
    hosts[0].run_command("token", "revoke", created["token_id"])
    for host in hosts:
        kill_host(host)
    start_hosts(hosts)
    assert_hybrid_query_succeeds(hosts[0])
    hosts[5].token = created["token"]
    with pytest.raises(duckdb.Error, match="UNAUTHENTICATED"):
        assert_hybrid_query_succeeds(hosts[5])
