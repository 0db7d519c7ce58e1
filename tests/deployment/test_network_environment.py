"""Proxy variables in the environment, and host names whose addresses change."""

import socket
import subprocess
from contextlib import chdir, suppress
from functools import partial

from harness.cluster import BINARY_PATH, run_cluster, wait_until


def test_cluster_ignores_proxy_variables(tmp_path, monkeypatch):
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        for name in ("http_proxy", "https_proxy", "all_proxy"):
            for spelling in (name, name.upper()):
                monkeypatch.setenv(spelling, f"http://127.0.0.1:{refusing_socket.getsockname()[1]}")
        monkeypatch.setenv("NO_PROXY", "other.invalid")
        with run_cluster(tmp_path, "--workers", 1, "--worker-threads", 2) as cluster:
            cluster.load_query("numbers", "SELECT 7 AS n", "--create")
            assert cluster.run_command("sql", "--format", "csv", "-c", "FROM wh.numbers").stdout.split() == ["n", "7"]


def test_load_balancer_follows_address_of_coordinator(tmp_path):
    """The load balancer has a private /etc/hosts, in which the coordinator is absent at first."""
    hosts_path, config_path, socket_path = tmp_path / "hosts", tmp_path / "haproxy.cfg", "listener.socket"
    hosts_path.touch()
    with socket.create_server(("127.0.0.2", 0)) as first_server:
        port = first_server.getsockname()[1]
        config_path.write_text(
            f"""
            listen coordinators
                timeout connect 60s
                timeout client 60s
                timeout server 60s
                bind unix@{socket_path}
                server coordinator coordinator.invalid:{port} init-addr libc,none
        """.rstrip(" ")
        )
        mount = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']
        command = [*mount, hosts_path, BINARY_PATH, "load-balancer", "--config", config_path, "coordinator.invalid"]

        def is_forwarded_to(server):
            with suppress(OSError), socket.socket(socket.AF_UNIX) as client:
                client.connect(socket_path)
                server.settimeout(1)
                server.accept()[0].close()
                return True

        with (
            socket.create_server(("127.0.0.3", port)) as second_server,
            chdir(tmp_path),
            subprocess.Popen(command) as load_balancer,
        ):
            try:
                wait_until((tmp_path / socket_path).exists)
                for server in (first_server, second_server):
                    hosts_path.write_text(f"{server.getsockname()[0]} coordinator.invalid\n")
                    wait_until(partial(is_forwarded_to, server))
            finally:
                load_balancer.terminate()
        assert load_balancer.returncode == 0
