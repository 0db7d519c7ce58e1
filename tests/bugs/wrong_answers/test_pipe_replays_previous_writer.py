"""A statement on a named pipe must read its own writer, not the bytes of an earlier binding (C9, C11, A1)."""

import os
import threading

import duckdb
import pytest


def start_writer(path, value):
    threading.Thread(target=path.write_text, args=(f"id\n{value}\n",), daemon=True).start()


def inspect_relation(connection, path):
    assert connection.sql(f"FROM read_csv('{path}')").columns == ["id"]


def inspect_csv_relation(connection, path):
    assert connection.read_csv(str(path)).columns == ["id"]


def fail_binding_in_transaction(connection, path):
    connection.begin()
    with pytest.raises(duckdb.BinderException):
        connection.sql(f"SELECT missing FROM read_csv('{path}')")


def read_second_writer(cluster, path, bind_statement, runs_other_statement):
    os.mkfifo(path)
    with cluster.connect() as connection:
        connection.execute("SET memory_limit = '3GB'; SET max_temp_directory_size = '1GB'").fetchall()
        start_writer(path, 1)
        bind_statement(connection, path)
        if runs_other_statement:
            connection.execute("SELECT 1").fetchall()
        start_writer(path, 2)
        return connection.execute(f"FROM read_csv('{path}')").fetchall()


BINDINGS = [inspect_relation, inspect_csv_relation, fail_binding_in_transaction]


@pytest.mark.xfail(reason="pipe_replays_previous_writer", strict=True, raises=AssertionError)
@pytest.mark.parametrize("bind_statement", BINDINGS)
def test_statement_after_unexecuted_binding(small_cluster, tmp_path, bind_statement):
    assert read_second_writer(small_cluster, tmp_path / "input", bind_statement, runs_other_statement=False) == [(2,)]


@pytest.mark.parametrize("bind_statement", BINDINGS)
def test_other_statement_in_between_control(small_cluster, tmp_path, bind_statement):
    assert read_second_writer(small_cluster, tmp_path / "input", bind_statement, runs_other_statement=True) == [(2,)]
