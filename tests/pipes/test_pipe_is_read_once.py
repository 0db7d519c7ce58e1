"""A statement reads a pipe once, however often it is bound. The next statement reads the next writer."""

import os
import subprocess
import threading

import duckdb
import pytest


@pytest.fixture
def pipe_path(tmp_path):
    os.mkfifo(tmp_path / "input")
    return tmp_path / "input"


def start_writer(path, text):
    threading.Thread(target=path.write_text, args=(text,), daemon=True).start()


@pytest.mark.parametrize("reader", ["read_csv('{}')", "read_csv('{}', ignore_errors = true)", "read_json('{}')"])
def test_each_statement_reads_its_writer(client, pipe_path, reader):
    source = reader.format(pipe_path)
    for value in (1, 2):
        start_writer(pipe_path, f'{{"id": {value}}}\n' * 3 if "json" in reader else "id\n" + f"{value}\n" * 3)
        sql = f"SELECT sum(id) FROM (FROM {source} UNION ALL FROM {source}) WHERE id > ?"
        assert client.execute(sql, [0.5]).fetchall() == [(6 * value,)]


def test_failed_statement_is_not_replayed(client, pipe_path):
    start_writer(pipe_path, "id\n1\n")
    with pytest.raises(duckdb.BinderException):
        client.execute(f"SELECT missing FROM read_csv('{pipe_path}')")
    start_writer(pipe_path, "id\n2\n")
    assert client.execute(f"FROM read_csv('{pipe_path}')").fetchall() == [(2,)]


@pytest.mark.parametrize(
    "run_query",
    [
        lambda client, path: client.sql(f"FROM read_csv('{path}')"),
        lambda client, path: client.read_csv(str(path)),
        lambda client, path: client.executemany(f"FROM read_csv('{path}') WHERE id > ?", [[0]]),
    ],
    ids=["sql", "read_csv", "executemany"],
)
def test_early_binding_of_named_pipe_is_refused_without_reading(client, pipe_path, run_query):
    start_writer(pipe_path, "id\n1\n")
    with pytest.raises(duckdb.InvalidInputException, match=r"can be read only once.*CREATE TABLE"):
        run_query(client, pipe_path)
    assert client.execute(f"FROM read_csv('{pipe_path}')").fetchall() == [(1,)]


def test_anonymous_pipe_serves_every_reader(client):
    row_count = 1_500_000
    with subprocess.Popen(["seq", "-f", "%099.0f", str(row_count)], stdout=subprocess.PIPE) as producer:
        relation = client.sql(f"SELECT count(*) FROM read_csv('/dev/fd/{producer.stdout.fileno()}', header = false)")
        client.execute("SELECT 1").fetchall()
        assert [relation.fetchall(), relation.fetchall()] == [[(row_count,)]] * 2
