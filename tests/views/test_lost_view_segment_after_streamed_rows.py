"""A query whose view segment is missing must rerun on the table, also if the client has rows from other segments."""

import json
import shutil
import subprocess

import duckdb
import pytest

from harness.configuration import start_small_cluster

ROW_COUNT = 16_000_000
QUERY = "SELECT id, checksum FROM {} WHERE id % 10 > 0"


def delete_object(cluster, key):
    config = json.loads((cluster.data_directory / "coordinator-0/config.json").read_text())["object_store"]
    command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", "DELETE"]
    command += ["--aws-sigv4", f"aws:amz:{config['region']}:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += ["--user", f"{config['access_key_id']}:{config['secret_access_key']}"]
    subprocess.run([*command, f"{config['endpoints'][0]}/{config['bucket']}/{key}"], check=True)


def start_cluster_with_view(start_cluster, tmp_path):
    # The scrub would find the missing segment first. row_cost_factor gives each view segment a task, as in a large
    # view.
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(
        json.dumps({"maintenance": {"is_disabled": True}, "coordinator": {"row_cost_factor": 100}})
    )
    cluster = start_small_cluster(start_cluster, "--settings", settings_path)
    cluster.create_table(
        "events", f"SELECT i AS id, hash(i) % 1000 AS checksum FROM range({ROW_COUNT}) t(i)", "--threads", 1
    )
    cluster.run_command("materialized-view", "create", "most_events", "--query", QUERY.format("events"))
    return cluster


def check_query(start_cluster, tmp_path, deleted_key_index):
    cluster = start_cluster_with_view(start_cluster, tmp_path)
    (view,) = json.loads(cluster.run_command("materialized-view", "list", "--files").stdout)
    delete_object(cluster, view["object_keys"][deleted_key_index])
    cluster.stop_processes()
    shutil.rmtree(cluster.data_directory / "worker-0/data")
    cluster.start_processes()

    columns = cluster.connect().execute(QUERY.format("wh.events")).fetchnumpy()
    expected_row = (
        cluster.connect_oracle().execute(f"SELECT count(*), sum(id) FROM ({QUERY.format('wh.events')})").fetchone()
    )
    assert (len(columns["id"]), columns["id"].sum()) == expected_row


def test_query_reruns_without_last_segment(start_cluster, tmp_path):
    check_query(start_cluster, tmp_path, deleted_key_index=-1)


def test_query_reruns_without_first_segment_control(start_cluster, tmp_path):
    check_query(start_cluster, tmp_path, deleted_key_index=0)


def test_prefix_of_view_above_download_limit_is_readable(start_cluster, tmp_path):
    connection = start_cluster_with_view(start_cluster, tmp_path).connect()
    query = QUERY.format("wh.events")
    assert "most_events" in connection.execute(f"EXPLAIN ANALYZE {query}").fetchone()[1]
    connection.execute("SET splitplan_max_download_bytes = 16_000_000")
    assert len(connection.execute(query).fetchmany(10)) == 10
    with pytest.raises(duckdb.Error, match="DOWNLOAD_LIMIT_EXCEEDED"):
        connection.execute(query).fetchnumpy()
