"""A query on cached data does not wait for a throttled object store (D9)."""

import json
import subprocess
import threading
import time

import pytest

from harness.cluster import BINARY_PATH
from harness.cluster_faults import start_unused_bucket
from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.tables import append_rows
from harness.throttling_proxy import ThrottlingProxy


@pytest.fixture
def throttled_cluster(start_cluster, tmp_path):
    bucket_config = start_unused_bucket(start_cluster)
    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        bucket_config["endpoints"] = [f"http://127.0.0.1:{proxy.server_port}"]
        settings_path = write_json(tmp_path / "settings.json", {"object_store": bucket_config})
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
        append_rows(cluster, "shipments", 0, 100)
        yield cluster, proxy
        proxy.throttle_requests(lambda method, path: False)
        cluster.stop_processes()
        proxy.shutdown()


def check_query(cluster, token):
    command = [BINARY_PATH, "sql", "--format", "csv", "-c", "SELECT sum(n) AS total FROM wh.shipments"]
    environment = {**cluster.environment, "SPLITPLAN_TOKEN": token}
    result = subprocess.run(command, env=environment, text=True, capture_output=True, timeout=20)
    assert result.stdout.split() == ["total", "4950"], result.stderr


def query_during_throttling(cluster, proxy, delay_seconds):
    check_query(cluster, cluster.token)
    proxy.throttle_requests(lambda method, path: True)
    time.sleep(delay_seconds)
    check_query(cluster, cluster.token)


def query_with_user_token(cluster, proxy, creates_other_token):
    """Throttles only the listings of token changes, so that the coordinator still verifies its head."""
    token = json.loads(cluster.run_command("token", "create", "alice", "--tables", "shipments").stdout)["token"]
    check_query(cluster, token)
    proxy.throttle_requests(lambda method, path: "token_changes" in path)
    if creates_other_token:
        cluster.run_command("token", "create", "bob", "--tables", "shipments")
    check_query(cluster, token)


@pytest.mark.xfail(reason="throttled_store_blocks_cached_queries", strict=True)
def test_query_answers_after_8_seconds_of_throttling(throttled_cluster):
    query_during_throttling(*throttled_cluster, delay_seconds=8)


def test_query_answers_at_start_of_throttling_control(throttled_cluster):
    query_during_throttling(*throttled_cluster, delay_seconds=0)


def test_user_query_answers_after_creation_of_other_token(throttled_cluster):
    query_with_user_token(*throttled_cluster, creates_other_token=True)


def test_user_query_answers_without_token_change_control(throttled_cluster):
    query_with_user_token(*throttled_cluster, creates_other_token=False)
