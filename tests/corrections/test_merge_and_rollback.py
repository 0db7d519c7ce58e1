"""`load --merge-on` and `table rollback`."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bucket import Bucket
from harness.cluster import run_cluster, wait_until


@pytest.fixture
def table(request):
    return request.node.name.replace("[", "_").rstrip("]").replace("-", "_")


def read_rows(client, table, at_clause=""):
    return client.execute(f"FROM wh.{table} {at_clause} ORDER BY ALL").fetchall()


def load_rows(cluster, table, rows, *options):
    values = ", ".join(repr(row).replace("None", "NULL") for row in rows)
    sql = f"SELECT region::VARCHAR AS region, id::BIGINT AS id, status FROM (VALUES {values}) t(region, id, status)"
    return cluster.load_query(table, sql, *options)


def roll_back_table(cluster, table, snapshot_id):
    return json.loads(cluster.run_command("table", "rollback", table, "--snapshot", snapshot_id).stdout)["snapshot_id"]


@pytest.mark.parametrize("key_column_count", [1, 2])
def test_merges_equal_model(cluster, client, table, key_column_count):
    generator = random.Random(key_column_count)
    options = ("--merge-on", ["ID", "id, region"][key_column_count - 1], "--create", "--partition-by", "status % 3")
    expected = {}
    for step in range(6):
        rows = [(generator.choice("abc"), generator.randrange(10 * step, 80), 100 * step + i) for i in range(30)]
        rows_by_key = {row[2 - key_column_count : 2]: row for row in rows}
        assert load_rows(cluster, table, rows_by_key.values(), *options)["row_count"] == len(rows_by_key)
        expected |= rows_by_key
        assert read_rows(client, table) == sorted(expected.values())
        if step == 3:
            cluster.run_command("compact", table)


def test_merge_replaces_repeated_keys_and_keeps_null_keys(cluster, client, table):
    load_rows(cluster, table, [("a", 1, 0), ("a", 1, 1), ("a", None, 2), (None, 1, 3), ("b", 1, 4)], "--create")
    for _ in range(2):
        result = load_rows(cluster, table, [("a", 1, 9)], "--merge-on", "region,id", "--batch-id", table)
    assert read_rows(client, table) == [("a", 1, 9), ("a", None, 2), ("b", 1, 4), (None, 1, 3)]
    assert len(read_rows(client, table, f"AT (VERSION => {result['snapshot_id'] - 1})")) == 5


@pytest.mark.parametrize(
    ("rows", "options", "message"),
    [
        ([("a", 7, 1), ("b", 7, 2)], ["id"], "INVALID_INPUT: 2 input row.* have 7 .* duplicate"),
        ([("a", 1, 1), ("a", None, 2)], ["id"], "INVALID_INPUT.*cannot be NULL"),
        ([("a", 1, 1), (None, 2, 2)], ["id,region"], "INVALID_INPUT.*cannot be NULL"),
        ([("a", 1, 1)], ["code"], "INVALID_ARGUMENT.*'code'"),
        ([("a", 1, 1)], ["id", "--replace-where", "true"], "excludes"),
    ],
    ids=["duplicate", "null", "null_field", "unknown_column", "replace_where"],
)
def test_invalid_merge_commits_nothing(cluster, client, table, rows, options, message):
    load_rows(cluster, table, [("a", 1, 0)], "--create")
    with pytest.raises(RuntimeError, match=message):
        load_rows(cluster, table, rows, "--merge-on", *options)
    assert read_rows(client, table) == [("a", 1, 0)]


def test_concurrent_merges_are_serializable(cluster, client, table):
    load_rows(cluster, table, [("a", 0, 0)], "--create")

    def merge_rows(status):
        return load_rows(cluster, table, [("a", 1, status), ("a", 2, status)], "--merge-on", "id")["snapshot_id"]

    with ThreadPoolExecutor(4) as executor:
        for status, snapshot_id in enumerate(executor.map(merge_rows, range(8))):
            expected = [("a", 0, 0), ("a", 1, status), ("a", 2, status)]
            assert read_rows(client, table, f"AT (VERSION => {snapshot_id})") == expected


def test_rollback_restores_rows_and_columns(cluster, client, table):
    snapshot_id = load_rows(cluster, table, [("a", 1, 0)], "--create", "--batch-id", "kept")["snapshot_id"]
    load_rows(cluster, table, [("a", 1, 5)], "--merge-on", "id", "--batch-id", "undone")
    cluster.run_command("table", "add-column", table, "extra", "INTEGER")
    assert read_rows(client, table) == [("a", 1, 5, None)]
    rollback_id = roll_back_table(cluster, table, snapshot_id)
    assert read_rows(client, table) == [("a", 1, 0)]

    assert load_rows(cluster, table, [("a", 1, 0)], "--create", "--batch-id", "kept")["snapshot_id"] == snapshot_id
    with pytest.raises(RuntimeError, match=r"BATCH_ID_REUSED.*rolled back"):
        load_rows(cluster, table, [("a", 1, 5)], "--merge-on", "id", "--batch-id", "undone")
    cluster.run_command("table", "add-column", table, "extra", "VARCHAR")
    load_rows(cluster, table, [("b", 2, 0)], "--allow-missing-columns")
    assert read_rows(client, table) == [("a", 1, 0, None), ("b", 2, 0, None)]
    roll_back_table(cluster, table, rollback_id - 1)
    assert read_rows(client, table) == [("a", 1, 5, None)]


def test_invalid_rollback_is_refused(cluster, table):
    snapshot_id = load_rows(cluster, table, [("a", 1, 0)], "--create")["snapshot_id"]
    for target_id, code in ((snapshot_id - 1, "TABLE_NOT_FOUND"), (snapshot_id + 1000, "SNAPSHOT_NOT_FOUND")):
        with pytest.raises(RuntimeError, match=code):
            roll_back_table(cluster, table, target_id)
    environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": cluster.create_token("reader")}
    with pytest.raises(RuntimeError, match="PERMISSION_DENIED"):
        cluster.run_command("table", "rollback", table, "--snapshot", snapshot_id, env=environment)


def test_collection_keeps_segments_of_rollback(tmp_path):
    """A transaction holds the horizon between the drop and its rollback."""
    with run_cluster(tmp_path, "--workers", 1, "--worker-threads", 2) as cluster, cluster.connect_client() as client:
        snapshot_id = load_rows(cluster, "restored", [("a", 1, 0)], "--create")["snapshot_id"]
        segment_keys = Bucket(cluster).list_keys(".parquet")
        cluster.run_command("table", "drop", "restored")
        client.execute("BEGIN; SHOW ALL TABLES")
        rollback_id = roll_back_table(cluster, "restored", snapshot_id)

        def collect_garbage():
            return json.loads(cluster.run_command("gc", "--retention", 0).stdout)["horizon_snapshot_id"]

        wait_until(lambda: collect_garbage() == snapshot_id + 1)
        client.execute("COMMIT")
        wait_until(lambda: collect_garbage() == rollback_id)
        assert Bucket(cluster).list_keys(".parquet") == segment_keys
        assert read_rows(client, "restored") == [("a", 1, 0)]
