"""Reads and collection must work if etcd's NOSPACE alarm is active when they start."""

import json
import os
import subprocess

import pytest

from harness.catalog import read_catalog, run_etcdctl
from harness.cluster import run_cluster, wait_until

ROW_COUNT = 20_000
# One gRPC frame with AlarmRequest{action: ACTIVATE, memberID: 1, alarm: NOSPACE}.
ALARM_REQUEST = bytes.fromhex("00 00000006 0801 1001 1801")


def has_alarm(cluster):
    return bool(json.loads(read_catalog(cluster, "alarm", "list")).get("alarms"))


def activate_alarm(cluster):
    address = next(process["address"] for process in cluster.processes if process["name"] == "catalog-0")
    directory, socket_name = os.path.split(address.removeprefix("unix://"))
    command = ["curl", "-sS", "--unix-socket", socket_name, "--noproxy", "*", "--http2-prior-knowledge"]
    command += ["-H", "content-type: application/grpc", "--data-binary", "@-"]
    command += ["http://localhost/etcdserverpb.Maintenance/Alarm"]
    response = subprocess.check_output(command, cwd=directory, input=ALARM_REQUEST, timeout=30)
    assert response.endswith(bytes.fromhex("0801 1001"))


def is_write_refused_by_alarm(cluster):
    """Activates the alarm first. Returns False if a background write has disarmed it since."""
    activate_alarm(cluster)
    return run_etcdctl(cluster, "catalog-0", "put", "test_key", "") is None and has_alarm(cluster)


@pytest.fixture
def cluster(tmp_path):
    """Any catalog write disarms the alarm, so the idle cluster runs no maintenance and renews no pin."""
    settings_path = tmp_path / "settings.json"
    settings_path.write_text('{"maintenance": {"is_disabled": true}}')
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--lease-ttl", 3600, "--settings", settings_path) as cluster:
        rows = f"SELECT range AS id, hash(range) AS payload FROM range({ROW_COUNT})"
        cluster.load_query("events", rows, "--create")
        wait_until(lambda: all(pin["snapshot_id"] == 1 for pin in json.loads(cluster.run_command("pins").stdout)))
        yield cluster


def test_full_catalog_allows_select_of_several_chunks(cluster):
    with cluster.connect_client() as client:
        wait_until(lambda: is_write_refused_by_alarm(cluster))
        sql = "SELECT hash(a.payload, b.id) FROM wh.events a, wh.events b WHERE b.id < 50"
        assert len(client.execute(sql).fetchall()) == 50 * ROW_COUNT


def test_full_catalog_allows_gc(cluster):
    wait_until(lambda: is_write_refused_by_alarm(cluster))
    assert "horizon_snapshot_id" in cluster.run_command("gc").stdout
    assert not has_alarm(cluster)
