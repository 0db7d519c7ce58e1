"""A UDF on every column of a wide table, under a LIMIT, must not exhaust the client's memory (A2, W3)."""

import pytest

COLUMN_COUNT = 400
SQL = "SELECT clean(COLUMNS('^c[0-9]+$')) FROM {table} ORDER BY id {limit}"


@pytest.fixture(scope="module")
def path(small_cluster):
    columns = ", ".join(f"' v' || (range + {index}) AS c{index}" for index in range(COLUMN_COUNT))
    return small_cluster.create_table("wide", f"SELECT range AS id, {columns} FROM range(10)")


def count_rows(cluster, table, limit):
    with cluster.connect_client(threads=2, memory_limit="1GB", max_temp_directory_size="1GB") as connection:
        connection.create_function("clean", lambda text: text.strip(), ["VARCHAR"], "VARCHAR")
        return len(connection.execute(SQL.format(table=table, limit=limit)).fetchall())


def test_udf_on_every_remote_column_with_a_limit(small_cluster, path):
    assert count_rows(small_cluster, "wh.wide", "LIMIT 3") == 3


def test_without_a_limit_control(small_cluster, path):
    assert count_rows(small_cluster, "wh.wide", "") == 10


def test_local_file_control(small_cluster, path):
    assert count_rows(small_cluster, f"'{path}'", "LIMIT 3") == 3
