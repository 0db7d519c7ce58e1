"""Reads and collection must work while etcd's NOSPACE alarm is active."""

import os
import subprocess

import pytest

from harness.cluster import run_cluster

ROW_COUNT = 20_000
# One gRPC frame with AlarmRequest{action: ACTIVATE, memberID: 1, alarm: NOSPACE}.
ALARM_REQUEST = bytes.fromhex("00 00000006 0801 1001 1801")


@pytest.fixture
def cluster(tmp_path):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text('{"maintenance": {"is_disabled": true}}')
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--settings", settings_path) as cluster:
        rows = f"SELECT range AS id, hash(range) AS payload FROM range({ROW_COUNT})"
        cluster.load_query("events", rows, "--create")
        address = next(process["address"] for process in cluster.processes if process["name"] == "catalog-0")
        directory, socket_name = os.path.split(address.removeprefix("unix://"))
        command = ["curl", "-sS", "--unix-socket", socket_name, "--noproxy", "*", "--http2-prior-knowledge"]
        command += ["-H", "content-type: application/grpc", "--data-binary", "@-"]
        command += ["http://localhost/etcdserverpb.Maintenance/Alarm"]
        response = subprocess.check_output(command, cwd=directory, input=ALARM_REQUEST, timeout=30)
        # The response lists the alarm. A later listing would race with the coordinator, whose next write disarms it.
        assert response.endswith(bytes.fromhex("0801 1001"))
        yield cluster


def test_full_catalog_allows_select_of_several_chunks(cluster):
    with cluster.connect_client() as client:
        sql = "SELECT hash(a.payload, b.id) FROM wh.events a, wh.events b WHERE b.id < 50"
        assert len(client.execute(sql).fetchall()) == 50 * ROW_COUNT


def test_full_catalog_allows_gc(cluster):
    assert "horizon_snapshot_id" in cluster.run_command("gc").stdout
