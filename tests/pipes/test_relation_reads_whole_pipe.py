"""A Python relation on a pipe must return all of its rows."""

import os
import subprocess

import duckdb
import pytest


def count_rows(cluster, runs_other_statement):
    with cluster.connect() as connection, subprocess.Popen(["seq", "1000"], stdout=subprocess.PIPE) as producer:
        relation = connection.sql(f"SELECT count(*) FROM read_csv('/dev/fd/{producer.stdout.fileno()}')")
        if runs_other_statement:
            connection.execute("SELECT 1").fetchall()
        return relation.fetchone()[0]


def test_relation_after_other_statement(small_cluster):
    assert count_rows(small_cluster, runs_other_statement=True) == 1000


def test_relation_control(small_cluster):
    assert count_rows(small_cluster, runs_other_statement=False) == 1000


@pytest.fixture(params=["anonymous", "named"])
def start_producer(request, tmp_path):
    producers = []

    def start(row_count):
        command = f"exec seq -f %020.0f {row_count}"
        if request.param == "named":
            os.mkfifo(tmp_path / "input")
            command += " > input"
        producers.append(subprocess.Popen(command, shell=True, cwd=tmp_path, stdout=subprocess.PIPE))
        return str(tmp_path / "input") if request.param == "named" else f"/dev/fd/{producers[-1].stdout.fileno()}"

    yield start
    for producer in producers:
        with producer:
            producer.kill()


@pytest.mark.parametrize("row_count", [1000, 2_000_000])
@pytest.mark.parametrize("method_name", ["sql", "read_csv"])
@pytest.mark.parametrize("reads_variable", [False, True])
def test_relation_between_other_statements(small_cluster, start_producer, row_count, method_name, reads_variable):
    path = start_producer(row_count)
    with small_cluster.connect() as connection:
        connection.execute("FROM range(1000000)").fetchone()
        if method_name == "sql":
            lines = connection.sql(f"FROM read_csv('{path}', header = false)")
        else:
            lines = connection.read_csv(path, header=False)
        connection.execute("SELECT 1").fetchall()
        with pytest.raises(duckdb.BinderException):
            connection.execute("SELECT missing FROM lines")
        result = connection.execute("FROM lines") if reads_variable else lines
        assert len(result.fetchnumpy()["column0"]) == row_count


def test_second_execution_is_complete_or_fails(small_cluster):
    def count_twice(row_count):
        with (
            small_cluster.connect() as connection,
            subprocess.Popen(["seq", "-f", "%099.0f", str(row_count)], stdout=subprocess.PIPE) as producer,
        ):
            source = f"read_csv('/dev/fd/{producer.stdout.fileno()}', header = false)"
            relation = connection.sql(f"SELECT count(*) FROM {source}")
            assert relation.fetchall() == [(row_count,)]
            return relation.fetchall()

    assert count_twice(1000) == [(1000,)]
    with pytest.raises(duckdb.InvalidInputException, match="cannot be read twice"):
        count_twice(1_000_000)
