"""A statement reads a pipe from its start however often it is bound, and the next one reads the next writer."""

import fcntl
import os
import subprocess
import termios
import threading
import time

import duckdb
import pytest


@pytest.fixture
def pipe_path(tmp_path):
    os.mkfifo(tmp_path / "input")
    return tmp_path / "input"


def start_writer(path, text):
    def write_text():
        with path.open("wb", buffering=0) as pipe:
            pipe.write(text.encode())
            # If an earlier plan keeps the pipe open, the reader might not have opened it yet.
            while fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)) != bytes(4):
                time.sleep(0.01)

    threading.Thread(target=write_text, daemon=True).start()


def run_with_parameter(client, sql):
    return client.executemany(f"{sql} WHERE id > ?", [[0.5]]).fetchall()


def run_relation(client, sql):
    return client.sql(sql).fetchall()


def run_prepared_statement(client, sql):
    client.execute(f"PREPARE total AS {sql} WHERE id > $1; SELECT 1")
    return client.execute("EXECUTE total(0)").fetchall()


@pytest.mark.parametrize("run_query", [run_with_parameter, run_relation, run_prepared_statement])
@pytest.mark.parametrize("reader", ["read_csv('{}')", "read_csv('{}', union_by_name = true)", "read_json('{}')"])
def test_each_statement_reads_its_writer(client, pipe_path, reader, run_query):
    for value in (1, 2):
        start_writer(pipe_path, f'{{"id": {value}}}\n' * 3 if "json" in reader else "id\n" + f"{value}\n" * 3)
        assert run_query(client, f"SELECT sum(id) FROM {reader.format(pipe_path)}") == [(3 * value,)]


def test_each_execution_reads_its_writer(client, pipe_path):
    start_writer(pipe_path, "id\n1\n")
    client.execute(f"PREPARE total AS SELECT sum(id) FROM read_csv('{pipe_path}') WHERE id > $1")
    assert client.execute("EXECUTE total(0)").fetchall() == [(1,)]
    start_writer(pipe_path, "id\n2\n")
    assert client.execute("EXECUTE total(0)").fetchall() == [(2,)]


@pytest.mark.parametrize("method_name", ["execute", "sql"])
def test_failed_statement_is_not_replayed(client, pipe_path, method_name):
    start_writer(pipe_path, "id\n1\n")
    with pytest.raises(duckdb.BinderException):
        getattr(client, method_name)(f"SELECT missing FROM read_csv('{pipe_path}')")
    start_writer(pipe_path, "id\n2\n")
    assert client.execute(f"FROM read_csv('{pipe_path}')").fetchall() == [(2,)]


def count_lines(client, row_count, options, source_count=1):
    with subprocess.Popen(["seq", "-f", "%099.0f", str(row_count)], stdout=subprocess.PIPE) as producer:
        source = f"FROM read_csv('/dev/fd/{producer.stdout.fileno()}', header = false, {options})"
        try:
            sql = f"SELECT count(*), ? FROM ({' UNION ALL '.join([source] * source_count)})"
            return client.executemany(sql, [[0]]).fetchone()[0]
        finally:
            producer.kill()


def test_long_pipe_is_continued_after_replay(client):
    assert count_lines(client, 1_500_000, "names = ['id']") == 1_500_000


@pytest.mark.parametrize(("options", "source_count"), [("sample_size = -1", 1), ("names = ['id']", 2)])
def test_unrecorded_bytes_are_an_error(client, options, source_count):
    with pytest.raises(duckdb.InvalidInputException, match="cannot be read twice"):
        count_lines(client, 1_500_000, options, source_count)
