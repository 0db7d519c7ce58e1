"""A statement on a named pipe must read its own writer, not the bytes of an earlier binding (C9, C11, A1)."""

import contextlib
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
OPEN_BUG = pytest.mark.xfail(reason="pipe_replays_previous_writer", strict=True, raises=AssertionError)


@pytest.mark.parametrize("bind_statement", BINDINGS)
def test_statement_after_unexecuted_binding(small_cluster, tmp_path, bind_statement):
    assert read_second_writer(small_cluster, tmp_path / "input", bind_statement, runs_other_statement=False) == [(2,)]


@pytest.mark.parametrize("bind_statement", BINDINGS)
def test_other_statement_in_between_control(small_cluster, tmp_path, bind_statement):
    assert read_second_writer(small_cluster, tmp_path / "input", bind_statement, runs_other_statement=True) == [(2,)]


@OPEN_BUG
@pytest.mark.parametrize("bind_statement", BINDINGS)
def test_relation_after_unexecuted_binding(small_cluster, tmp_path, bind_statement):
    path = tmp_path / "input"
    os.mkfifo(path)
    with small_cluster.connect() as connection:
        start_writer(path, 1)
        bind_statement(connection, path)
        start_writer(path, 2)
        assert connection.sql(f"FROM read_csv('{path}')").fetchall() == [(2,)]


@pytest.mark.parametrize(("row_count", "cause"), [(1, "no other writer"), (4_000_000, "has not finished")])
def test_ambiguous_reader_is_refused(small_cluster, tmp_path, row_count, cause):
    path = tmp_path / "input"
    os.mkfifo(path)

    def write_rows():
        with contextlib.suppress(BrokenPipeError):
            path.write_text("id\n" + "1234567890\n" * row_count)

    writer = threading.Thread(target=write_rows, daemon=True)
    writer.start()
    with small_cluster.connect() as connection:
        inspect_relation(connection, path)
        connection.execute("SELECT 1").fetchall()
        with pytest.raises(duckdb.InvalidInputException, match=f"relation that was not executed.*{cause}"):
            connection.execute(f"FROM read_csv('{path}')")
        writer.join()
        start_writer(path, 2)
        assert connection.execute(f"FROM read_csv('{path}')").fetchall() == [(2,)]


def test_two_reads_share_one_writer(small_cluster, tmp_path):
    path = tmp_path / "input"
    os.mkfifo(path)
    with small_cluster.connect() as connection:
        start_writer(path, 1)
        sql = f"FROM read_csv('{path}') UNION ALL FROM read_csv('{path}')"
        assert connection.execute(sql).fetchall() == [(1,), (1,)]
        start_writer(path, 2)
        sql = f"WITH input AS (FROM read_csv('{path}')) FROM input UNION ALL FROM input"
        assert connection.execute(sql).fetchall() == [(2,), (2,)]
        start_writer(path, 3)
        assert connection.execute(f"SELECT max FROM (SUMMARIZE FROM read_csv('{path}'))").fetchall() == [("3",)]


@OPEN_BUG
def test_relation_without_detection_after_unexecuted_relation(small_cluster, tmp_path):
    path = tmp_path / "input"
    os.mkfifo(path)
    with small_cluster.connect() as connection:
        start_writer(path, 1)
        inspect_relation(connection, path)
        start_writer(path, 2)
        relation = connection.sql(
            f"FROM read_csv('{path}', header = true, auto_detect = false, columns = {{id: 'INT'}})"
        )
        assert relation.fetchall() == [(2,)]


def test_variable_of_variable_keeps_its_writer(small_cluster, tmp_path):
    path = tmp_path / "input"
    os.mkfifo(path)
    with small_cluster.connect() as connection:
        start_writer(path, 1)
        inner_rows = connection.sql(f"FROM read_csv('{path}')")  # noqa: F841
        outer_rows = connection.sql("FROM inner_rows")  # noqa: F841
        assert connection.execute("FROM outer_rows").fetchall() == [(1,)]


@OPEN_BUG
def test_statement_with_unrelated_variable(small_cluster, tmp_path):
    path = tmp_path / "input"
    os.mkfifo(path)
    with small_cluster.connect() as connection:
        other_rows = connection.sql("SELECT 7")  # noqa: F841
        start_writer(path, 1)
        inspect_relation(connection, path)
        start_writer(path, 2)
        assert connection.execute(f"FROM other_rows, read_csv('{path}')").fetchall() == [(7, 2)]
