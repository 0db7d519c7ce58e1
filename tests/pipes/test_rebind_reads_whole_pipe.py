"""A query must return every row of a pipe, whatever preceded it on its connection (C9, B3, S9)."""

import subprocess

import pytest

from harness.tables import generate_table_name


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("shipments", "FROM (VALUES (1, 'late', 10), (2, 'ok', 20)) t(id, status, kg)")
    small_cluster.create_table("routes", "SELECT 1 AS id, 'North' AS region")
    return small_cluster


def query_pipe(connection, sql, row_count):
    with subprocess.Popen(["seq", "1", str(row_count)], stdout=subprocess.PIPE) as producer:
        source = f"read_csv('/dev/fd/{producer.stdout.fileno()}', header = false, names = ['id'])"
        return connection.execute(sql.format(source=source)).fetchall()


def count_rows_after_pivot(cluster, pivot_suffix, row_count):
    with cluster.connect() as connection:
        totals = connection.sql(f"PIVOT wh.shipments ON status {pivot_suffix} USING sum(kg)")  # noqa: F841
        connection.execute("FROM totals").fetchall()
        return query_pipe(connection, "SELECT count(*) FROM {source}", row_count)


@pytest.mark.parametrize("row_count", [1000, 12_000_000])
def test_pipe_after_pivot_relation(warehouse, row_count):
    assert count_rows_after_pivot(warehouse, "", row_count) == [(row_count,)]


def test_pipe_after_pivot_with_list_control(warehouse):
    assert count_rows_after_pivot(warehouse, "IN ('late', 'ok')", 1000) == [(1000,)]


JOINS = {
    "every_column": "SELECT * FROM {source} pipe JOIN wh.shipments s ON s.id = pipe.id::BIGINT",
    "unscanned_table": """SELECT kg FROM {source} pipe JOIN wh.shipments s ON s.id = pipe.id::BIGINT
                          LEFT JOIN (SELECT id FROM wh.routes WHERE false) r ON r.id = s.id""",
}


def count_joined_rows(cluster, join_name, creates_table):
    with cluster.connect() as connection:
        connection.execute("FROM wh.shipments").fetchall()
        if creates_table:
            cluster.create_table(generate_table_name(), "SELECT 1 AS id")
        return len(query_pipe(connection, JOINS[join_name], 1000))


@pytest.mark.parametrize("join_name", JOINS)
def test_pipe_after_creation_of_unrelated_table(warehouse, join_name):
    assert count_joined_rows(warehouse, join_name, creates_table=True) == 2


@pytest.mark.parametrize("join_name", JOINS)
def test_pipe_without_schema_change_control(warehouse, join_name):
    assert count_joined_rows(warehouse, join_name, creates_table=False) == 2
