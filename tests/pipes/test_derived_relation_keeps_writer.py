"""A relation derived from `connection.sql` on a named pipe must return the first writer's rows."""

import os
import subprocess

import pytest

LIMITS = "SET threads = 2; SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'"
USES = {
    "insert_into": lambda relation, connection: relation.insert_into("batches"),
    "filter": lambda relation, connection: relation.filter("id > 0").insert_into("batches"),
    "view": pytest.param(
        lambda relation, connection: (
            relation.create_view("input"),
            connection.execute("INSERT INTO batches FROM input"),
        ),
        marks=pytest.mark.xfail(reason="derived_relation_skips_pipe_writer", strict=True, raises=AssertionError),
    ),
    "control": lambda relation, connection: connection.execute("INSERT INTO batches FROM relation"),
}


@pytest.mark.parametrize("runs_other_statement", [False, True])
@pytest.mark.parametrize("use_relation", USES.values(), ids=USES)
def test_first_batch_is_not_dropped(small_cluster, tmp_path, use_relation, runs_other_statement):
    """The writers are processes, because the relational API holds the interpreter lock while it waits."""
    path = tmp_path / "input"
    os.mkfifo(path)
    writers = []

    def start_writer(script):
        writers.append(subprocess.Popen(["timeout", "120", "sh", "-c", script], cwd=tmp_path))

    try:
        with small_cluster.connect() as connection:
            connection.execute(f"{LIMITS}; CREATE TABLE batches (id INTEGER)")
            start_writer("printf 'id\\n1\\n' > input")
            relation = connection.sql(f"FROM read_csv('{path}')")
            if runs_other_statement:
                connection.execute("SELECT 1").fetchall()
            start_writer("while printf 'id\\n2\\n' > input; do sleep 2; done")  # The later batches.
            use_relation(relation, connection)
            assert connection.execute("FROM batches").fetchall() == [(1,)]
    finally:
        for writer in writers:
            writer.terminate()
            writer.wait()


READS = {
    "len": lambda connection, path: len(connection.sql(f"FROM '{path}'")),
    "summarize": lambda connection, path: connection.execute(f"SELECT count FROM (SUMMARIZE '{path}')").fetchone()[0],
    "json_filter": lambda connection, path: len(connection.read_json(str(path)).filter("id > 0").fetchall()),
}


@pytest.mark.parametrize("read_name", READS)
def test_one_writer_suffices(small_cluster, tmp_path, read_name):
    path = tmp_path / "input.csv"
    os.mkfifo(path)
    text = '{"id": 1}\n{"id": 2}\n' if read_name == "json_filter" else "id\n1\n2\n"
    command = ["timeout", "120", "sh", "-c", 'printf %s "$0" > input.csv', text]
    with subprocess.Popen(command, cwd=tmp_path), small_cluster.connect() as connection:
        assert READS[read_name](connection.execute(LIMITS), path) == 2
