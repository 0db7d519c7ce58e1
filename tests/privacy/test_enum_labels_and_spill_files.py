"""Unused labels of a local ENUM must stay on the client, and spilled private values must not outlive their TTL."""

import concurrent.futures
import contextlib
import json
import os
import signal
import time
from pathlib import Path

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

PRIVATE_LABEL = "acquisition_target_7f3a"
TTL_SECONDS = 3
JOIN_SQL = "FROM wh.shipments JOIN plan USING (route_id)"
QUERIES = {
    "typeof": f"SELECT typeof(tier), count(*) {JOIN_SQL} GROUP BY ALL",
    "enum_range": f"SELECT enum_range(NULL::tier_type), count(*) {JOIN_SQL}",
    "pivot": f"PIVOT (SELECT tier, weight {JOIN_SQL}) ON tier IN tier_type USING sum(weight)",
}


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table("shipments", "SELECT i % 10 AS route_id, i AS weight FROM range(1000) source(i)")
    return three_worker_cluster


def assert_label_is_private(cluster, sql, setup_sql="RESET splitplan_upload_policy"):
    proxy = RecordingProxy(cluster.state["endpoint"])
    connection = connect_endpoint(cluster, proxy.endpoint).execute(setup_sql)
    other_labels = ", ".join(f"'tier {index}'" for index in range(30))
    connection.execute(f"CREATE TYPE tier_type AS ENUM ('gold', 'silver', '{PRIVATE_LABEL}', {other_labels})")
    connection.execute(
        "CREATE TABLE plan AS FROM (VALUES (1, 'gold'::tier_type), (2, 'silver'::tier_type)) source(route_id, tier)"
    )
    is_announced = "Labels Sent" in connection.execute(f"EXPLAIN {sql}").fetchone()[1]
    assert connection.execute(sql).fetchall()
    is_sent = PRIVATE_LABEL.encode() in proxy.uploaded_bytes
    assert is_announced or not is_sent


@pytest.mark.parametrize("query_name", QUERIES)
def test_unused_label_is_not_sent(warehouse, query_name):
    assert_label_is_private(warehouse, QUERIES[query_name])


@pytest.mark.parametrize("query_name", ["typeof", "enum_range"])
def test_labels_that_are_only_output_stay_local(warehouse, query_name):
    assert_label_is_private(warehouse, QUERIES[query_name], "SET splitplan_upload_policy = 'keys_only'")


def test_enum_as_value_control(warehouse):
    assert_label_is_private(warehouse, f"SELECT arg_max(tier, weight) {JOIN_SQL}")


def list_open_spill_files(pid):
    """Returns paths in /proc, which also reach the files that have no name."""
    paths = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "spill" in path.readlink().parts:
                paths.append(path)
    return paths


def list_files_with_private_value(paths):
    matches = []
    for path in paths:
        with contextlib.suppress(OSError):
            if PRIVATE_LABEL.encode() in path.read_bytes():
                matches.append(path.name)
    return matches


def list_spill_files_after_ttl(start_cluster, tmp_path, kills_worker):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"worker": {"upload_ttl_seconds": TTL_SECONDS}}))
    cluster = start_cluster(
        "--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB", "--settings", settings_path
    )
    cluster.create_table("shipments", "SELECT i % 10 AS route_id, i AS id FROM range(4000000) source(i)")
    connection = cluster.connect()
    connection.execute(
        f"CREATE TABLE plan AS SELECT i AS route_id, '{PRIVATE_LABEL}' || i AS note FROM range(10) source(i)"
    )
    sql = f"SELECT count(*) FROM (SELECT DISTINCT note || md5(id::VARCHAR) {JOIN_SQL})"
    worker_directory = cluster.data_directory / "worker-0"
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        query = executor.submit(connection.execute, sql)
        while not list_files_with_private_value(list_open_spill_files(cluster.list_pids("worker")[0])):
            assert not query.done(), "the query spilled no private value"
            time.sleep(0.05)
        if kills_worker:
            os.kill(cluster.list_pids("worker")[0], signal.SIGKILL)
        connection.interrupt()
    time.sleep(3 * TTL_SECONDS)
    return list_files_with_private_value(worker_directory.rglob("*"))


def test_spill_files_of_killed_worker_are_deleted(start_cluster, tmp_path):
    assert list_spill_files_after_ttl(start_cluster, tmp_path, kills_worker=True) == []


def test_spill_files_of_running_worker_control(start_cluster, tmp_path):
    assert list_spill_files_after_ttl(start_cluster, tmp_path, kills_worker=False) == []
