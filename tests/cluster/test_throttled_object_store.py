"""Queries on cached data while the object store answers SlowDown."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlparse

import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until
from harness.minio import run_minio

SLOW_DOWN_BODY = b"<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>"


class ThrottlingHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.should_throttle(self.command, self.path):
            self.server.has_throttled.set()
            status, headers, body = 503, [("Content-Length", len(SLOW_DOWN_BODY))], SLOW_DOWN_BODY
        else:
            with closing(HTTPConnection(self.server.target_address)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, body = response.status, response.read()
                headers = [header for header in response.getheaders() if header[0] != "Transfer-Encoding"]
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = forward_request  # noqa: N815


class ThrottlingProxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, target_endpoint):
        super().__init__(("127.0.0.1", 0), ThrottlingHandler)
        self.target_address = urlparse(target_endpoint).netloc
        self.throttle_requests(lambda method, path: False)

    def throttle_requests(self, predicate):
        self.has_throttled = threading.Event()
        self.should_throttle = predicate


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
