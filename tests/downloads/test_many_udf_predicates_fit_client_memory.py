"""Hundreds of UDF predicates or calls on ten remote rows must not exhaust the client's memory (A2, W3)."""

import pytest

COLUMN_COUNT = 400
CALLS = ", ".join(f"draw({index})" for index in range(COLUMN_COUNT))
STATEMENTS = pytest.mark.parametrize(
    "sql",
    [
        pytest.param("FROM {table} WHERE clean(COLUMNS('^c[0-9]+$')) <> ''", id="predicates"),
        pytest.param(
            "FROM {table} WHERE clean(COLUMNS('^c[0-9]+$')) <> '' ORDER BY id LIMIT 10", id="predicates_limit"
        ),
        pytest.param(f"SELECT id, {CALLS} FROM {{table}} ORDER BY id LIMIT 10", id="calls_without_columns"),
    ],
)


@pytest.fixture(scope="module")
def path(small_cluster):
    columns = ", ".join(f"' v' || (range + {index}) AS c{index}" for index in range(COLUMN_COUNT))
    return small_cluster.create_table("wide", f"SELECT range AS id, {columns} FROM range(10)")


def count_rows(cluster, sql):
    with cluster.connect_client(threads=2, memory_limit="1GB", max_temp_directory_size="1GB") as connection:
        connection.create_function("clean", lambda text: text.strip(), ["VARCHAR"], "VARCHAR")
        connection.create_function("draw", lambda seed: str(seed), ["BIGINT"], "VARCHAR", side_effects=True)
        return len(connection.execute(sql).fetchall())


@STATEMENTS
def test_remote_table(small_cluster, path, sql):
    assert count_rows(small_cluster, sql.format(table="wh.wide")) == 10


@STATEMENTS
def test_local_file_control(small_cluster, path, sql):
    assert count_rows(small_cluster, sql.format(table=f"'{path}'")) == 10
