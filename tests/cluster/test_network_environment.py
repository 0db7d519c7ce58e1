"""Proxy variables in the environment."""

import socket

from harness.cluster import run_cluster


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
