"""Compaction into sorted runs, `table describe` and `table cluster-by`."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, run_cluster, wait_until

BATCH_ROW_COUNT = 6000
ROWS_SQL = """
    SELECT range AS id, CASE WHEN id % 3 = 0 THEN 'frequent' WHEN id % 50 > 0 THEN 'key-' || hash(id) % 300 END AS key,
        TIMESTAMP '2026-01-01' + to_seconds((hash(id, 1) % 86400)::BIGINT) AS time
    FROM range({}, {})"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sorted_runs")
    settings_path = directory / "settings.json"
    settings_path.write_text(json.dumps({"maintenance": {"is_disabled": True, "row_group_row_count": 100}}))
    options = ("--workers", 2, "--worker-threads", 2, "--coordinators", 2, "--settings", settings_path)
    with run_cluster(directory / "cluster", *options) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def events(cluster):
    """The table `events`, with one run of 180 row groups and one of a single row group."""
    for index in range(4):
        if index == 3:
            cluster.run_command("compact", "events")
        sql = ROWS_SQL.format(index * BATCH_ROW_COUNT, (index + 1) * BATCH_ROW_COUNT)
        cluster.load_query("events", sql, "--create", "--partition-by", "time::DATE", "--cluster-by", "key")
    yield
    cluster.run_command("table", "drop", "events")


def describe_table(cluster):
    return json.loads(cluster.run_command("table", "describe", "events").stdout)


def assert_stored_order(cluster, directory, sort_key, condition="true"):
    """Reads the table's files with plain DuckDB."""
    paths = []
    for url in cluster.run_command("files", "events").stdout.split():
        paths.append(directory / f"{len(paths)}.parquet")
        paths[-1].write_bytes(Bucket(cluster).get_object(url.split("/", 3)[3]))
    stored = f"FROM read_parquet({list(map(str, paths))})"
    expected = f"FROM ({ROWS_SQL.format(0, 4 * BATCH_ROW_COUNT)}) WHERE {condition}"
    with connect_plain_duckdb() as connection, cluster.connect_client() as client:
        stored_keys = connection.execute(f"SELECT {sort_key} {stored}").fetchall()
        assert stored_keys == connection.execute(f"SELECT {sort_key} {expected} ORDER BY ALL").fetchall()
        rows = client.execute("FROM wh.events ORDER BY id").fetchall()
        assert rows == connection.execute(f"{expected} ORDER BY id").fetchall()


def restart_with_fault(cluster, monkeypatch, process_name, variable_name, fault_point):
    cluster.kill_process(process_name)
    with monkeypatch.context() as patch:
        patch.setenv(variable_name, fault_point)
        cluster.start_processes()


def test_compaction_leaves_one_run_in_key_and_time_order(cluster, tmp_path):
    before = describe_table(cluster)
    assert (before["partition_by"], before["cluster_by"], before["row_count"]) == ("time::DATE", ["key"], 24000)
    assert [(partition["value"], partition["run_count"]) for partition in before["partitions"]] == [("2026-01-01", 2)]
    cluster.run_command("compact", "events")
    after = describe_table(cluster)
    assert (after["run_count"], after["unsorted_segment_count"], after["backlog_byte_count"]) == (1, 0, 0)
    assert after["segment_count"] >= 30
    assert_stored_order(cluster, tmp_path, "key, time")


def test_cluster_key_changes_in_place(cluster, tmp_path):
    cluster.run_command("table", "cluster-by", "events", "TIME,id")
    before = describe_table(cluster)
    assert (before["cluster_by"], before["run_count"]) == (["time", "id"], 0)
    assert before["backlog_byte_count"] == before["byte_count"] > 0
    cluster.run_command("compact", "events")
    assert describe_table(cluster)["run_count"] == 1
    assert_stored_order(cluster, tmp_path, "time, id")
    for arguments in ((), ("missing",), ("id,id",), ("id", "--none")):
        assert cluster.run_command("table", "cluster-by", "events", *arguments, check=False).returncode == 1
    assert describe_table(cluster)["cluster_by"] == ["time", "id"]
    cluster.run_command("table", "cluster-by", "events", "--none")
    cluster.run_command("compact", "events")
    assert describe_table(cluster)["segment_count"] == 1


def correct_during_compaction(cluster, monkeypatch, predicate):
    """Returns the object keys that the merge had stored before the correction, and the table's final ones."""
    restart_with_fault(cluster, monkeypatch, "coordinator-0", "SPLITPLAN_PAUSE_AT", "compaction.before_commit")
    first, second = (cluster.get_environment() | {"SPLITPLAN_ENDPOINT": name} for name in cluster.endpoint.split(","))
    initial_keys = set(Bucket(cluster).list_keys(".parquet"))
    with ThreadPoolExecutor(1) as executor:
        compaction = executor.submit(cluster.run_command, "compact", "events", env=first)
        wait_until(lambda: not cluster.is_process_runnable("coordinator-0"))
        try:
            output_keys = set(Bucket(cluster).list_keys(".parquet")) - initial_keys
            cluster.run_command("load", "events", "--replace-where", predicate, env=second)
            cluster.run_command("gc", env=second)
        finally:
            os.kill(cluster.get_pid("coordinator-0"), signal.SIGCONT)
        compaction.result()
    lines = cluster.run_command("files", "events", "--deleted-rows").stdout.splitlines()
    return output_keys, {json.loads(line)["url"].split("/", 3)[3] for line in lines}


@pytest.mark.parametrize("predicate", ["id = 1", "id % 7 = 0", "id BETWEEN 17000 AND 19000"])
def test_correction_repeats_no_range_and_collection_keeps_the_outputs(cluster, monkeypatch, tmp_path, predicate):
    output_keys, live_keys = correct_during_compaction(cluster, monkeypatch, predicate)
    assert live_keys == output_keys
    assert_stored_order(cluster, tmp_path, "key, time", f"({predicate}) IS NOT TRUE")


def test_rewrite_of_an_input_repeats_only_its_ranges(cluster, monkeypatch, tmp_path):
    predicate = "key = 'frequent' AND id < 18000"
    output_keys, live_keys = correct_during_compaction(cluster, monkeypatch, predicate)
    assert len(output_keys) / 2 < len(live_keys & output_keys) < len(output_keys)
    with cluster.connect_client() as client:
        expected = f"FROM ({ROWS_SQL.format(0, 4 * BATCH_ROW_COUNT)}) WHERE ({predicate}) IS NOT TRUE ORDER BY id"
        assert client.execute("FROM wh.events ORDER BY id").fetchall() == client.execute(expected).fetchall()
    assert_stored_order(cluster, tmp_path, "key, time", f"({predicate}) IS NOT TRUE")


@pytest.mark.parametrize("cluster_key", ["--none", "time,id"])
def test_correction_during_merge_of_unsorted_inputs(cluster, monkeypatch, tmp_path, cluster_key):
    cluster.run_command("table", "cluster-by", "events", cluster_key)
    output_keys, live_keys = correct_during_compaction(cluster, monkeypatch, "id % 11 = 0")
    assert live_keys == output_keys
    with cluster.connect_client() as client:
        expected = f"FROM ({ROWS_SQL.format(0, 4 * BATCH_ROW_COUNT)}) WHERE id % 11 > 0 ORDER BY id"
        assert client.execute("FROM wh.events ORDER BY id").fetchall() == client.execute(expected).fetchall()


@pytest.mark.parametrize("fault_point", ["merge.before_store", "merge.before_response"])
def test_range_moves_to_another_worker_after_a_crash(cluster, monkeypatch, tmp_path, fault_point):
    restart_with_fault(cluster, monkeypatch, "worker-0", "SPLITPLAN_CRASH_AT", fault_point)

    def sort_table_and_detect_crash():
        for column_name in ("id", "key"):
            cluster.run_command("compact", "events")
            cluster.run_command("table", "cluster-by", "events", column_name)
        cluster.run_command("compact", "events")
        return cluster.has_process_exited("worker-0")

    wait_until(sort_table_and_detect_crash)  # The worker gets no range until the coordinator has reconnected.
    cluster.start_processes()
    assert_stored_order(cluster, tmp_path, "key, time")
