"""Queries on cached data while the object store answers SlowDown."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until
from harness.minio import run_minio
from harness.throttling_proxy import ThrottlingProxy


@pytest.fixture
def throttled_cluster(tmp_path):
    with run_minio(tmp_path / "minio") as object_store, ThrottlingProxy(object_store["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        object_store["endpoints"] = [f"http://127.0.0.1:{proxy.server_port}"]
        settings_path = tmp_path / "settings.json"
        settings_path.write_text(json.dumps({"object_store": object_store, "maintenance": {"is_disabled": True}}))
        options = ("--workers", 1, "--worker-threads", 2, "--coordinators", 2, "--settings", settings_path)
        try:
            with run_cluster(tmp_path / "cluster", *options) as cluster:
                cluster.load_query("cached", "FROM range(100) t(n)", "--create")
                yield cluster, proxy
        finally:
            proxy.shutdown()


def read_cached_table(cluster):
    """Returns the snapshot ids that the coordinators read."""
    snapshot_ids = set()
    for endpoint in cluster.endpoint.split(","):
        with connect_warehouse(endpoint, cluster.token) as client:
            assert client.execute("SELECT sum(n) FROM wh.cached").fetchall() == [(4950,)]
            snapshot_ids.add(get_last_query(client)["snapshot_id"])
    return snapshot_ids


def test_query_needs_no_object_store_request(throttled_cluster):
    cluster, proxy = throttled_cluster
    (snapshot_id,) = read_cached_table(cluster)
    proxy.throttle_requests(lambda method, path: True)
    wait_until(proxy.has_throttled.is_set)
    assert read_cached_table(cluster) == {snapshot_id}


def test_query_does_not_wait_for_commit_in_progress(throttled_cluster):
    cluster, proxy = throttled_cluster
    (snapshot_id,) = read_cached_table(cluster)
    proxy.throttle_requests(lambda method, path: method == "PUT" and path.endswith(".commit"))
    with ThreadPoolExecutor() as executor:
        load = executor.submit(cluster.load_query, "other", "SELECT 1 AS n", "--create")
        try:
            wait_until(proxy.has_throttled.is_set)
            assert read_cached_table(cluster) == {snapshot_id}
        finally:
            proxy.throttle_requests(lambda method, path: False)
        assert {load.result()["snapshot_id"]} == read_cached_table(cluster) == {snapshot_id + 1}


def test_other_coordinator_does_not_read_new_manifest(throttled_cluster):
    cluster, proxy = throttled_cluster
    read_cached_table(cluster)
    read_paths = []

    def is_repeated_manifest_read(method, path):  # The first read verifies the write.
        read_paths.extend([path] if method == "GET" and path.endswith(".manifest") else [])
        return method == "GET" and read_paths.count(path) > 1

    proxy.throttle_requests(is_repeated_manifest_read)
    snapshot_id = cluster.load_query("other", "SELECT 1 AS n", "--create")["snapshot_id"]
    assert read_cached_table(cluster) == {snapshot_id}
