"""An option's value must mean what was typed, or be refused (L3, L10, L12, L15)."""

import json

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


def write_csv(directory, name, text):
    (directory / name).write_text(text)
    return directory / name


def check_null_text(cluster, directory, null_text):
    table_name, path = generate_table_name(), write_csv(directory, "a.csv", f"id,name\n1,{null_text}\n2,NULL\n3,x\n")
    cluster.run_command("load", table_name, path, "--create", "--null-text", null_text)
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY id") == [(1, None), (2, "NULL"), (3, "x")]


def test_null_text_in_brackets(small_cluster, tmp_path):
    check_null_text(small_cluster, tmp_path, "[NULL]")


def test_null_text_in_parentheses_control(small_cluster, tmp_path):
    check_null_text(small_cluster, tmp_path, "(NULL)")


def check_both_files(cluster, directory, null_text):
    table_name = generate_table_name()
    paths = [write_csv(directory, f"{number}.csv", f"id,name\n{number},x\n") for number in (1, 2)]
    cluster.run_command("load", table_name, "--create", "--null-text", null_text, *paths)
    assert fetch_rows_in_utc(cluster, f"SELECT id FROM wh.{table_name} ORDER BY id") == [(1,), (2,)]


def test_null_text_of_empty_brackets_keeps_first_file(small_cluster, tmp_path):
    check_both_files(small_cluster, tmp_path, "[]")


def test_other_null_text_keeps_first_file_control(small_cluster, tmp_path):
    check_both_files(small_cluster, tmp_path, "NA")


def check_merge_keeps_other_leg(cluster, directory, key_columns):
    table_name = generate_table_name()
    cluster.run_command("load", table_name, write_csv(directory, "a.csv", "id,leg,cost\n1,1,5\n1,2,6\n"), "--create")
    path = write_csv(directory, "b.csv", "id,leg,cost\n1,1,9\n")
    cluster.run_command("load", table_name, path, "--merge-on", key_columns, check=False)
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} WHERE leg = 2") == [(1, 2, 6)]


def test_merge_key_with_empty_element(small_cluster, tmp_path):
    """The value is that of --merge-on "id,$UNSET"."""
    check_merge_keeps_other_leg(small_cluster, tmp_path, "id,")


@pytest.mark.parametrize("key_columns", ["id,leg", "id, "])
def test_merge_key_control(small_cluster, tmp_path, key_columns):
    check_merge_keeps_other_leg(small_cluster, tmp_path, key_columns)


def check_rollback(cluster, directory, snapshot_format):
    table_name, path = generate_table_name(), write_csv(directory, "a.csv", "id\n1\n")
    for _ in range(12):
        snapshot_id = json.loads(cluster.run_command("load", table_name, path, "--create").stdout)["snapshot_id"]
    text = format(snapshot_id, snapshot_format)
    cluster.run_command("table", "rollback", table_name, "--snapshot", text, check=False)
    assert fetch_rows_in_utc(cluster, f"SELECT count(*) FROM wh.{table_name}") == [(12,)]


def test_rollback_to_padded_snapshot_id(start_cluster, tmp_path):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    check_rollback(cluster, tmp_path, "020d")


def test_rollback_to_unpadded_snapshot_id_control(small_cluster, tmp_path):
    check_rollback(small_cluster, tmp_path, "d")
