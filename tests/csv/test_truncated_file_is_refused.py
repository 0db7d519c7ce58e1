"""A query must not use part of a truncated file, or guess the order of ambiguous dates in a later file of a glob."""

import contextlib

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb

ROW_COUNT = 300_000
COUNT_SQL = "SELECT count(*) FROM wh.routes JOIN '{}' plan USING (route_id)"
MONTH_SQL = "SELECT month(due_date) FROM wh.routes JOIN '{}' plan USING (route_id) WHERE route_id = 2"


@pytest.fixture(scope="module")
def connection(three_worker_cluster):
    three_worker_cluster.create_table("routes", f"SELECT i AS route_id FROM range({ROW_COUNT}) source(i)")
    return three_worker_cluster.connect()


def write_plan(path):
    sql = f"SELECT i AS route_id, md5(i::VARCHAR) AS note FROM range({ROW_COUNT}) source(i)"
    connect_plain_duckdb(threads=1).execute(f"COPY ({sql}) TO '{path}'")
    return path


@pytest.mark.parametrize("suffix", ["gz", "zst"])
def test_truncated_file_fails_query(connection, tmp_path, suffix):
    data = write_plan(tmp_path / f"plan.csv.{suffix}").read_bytes()
    partial_row_counts = []
    for percent in range(30, 100, 10):
        path = tmp_path / f"truncated_{percent}.csv.{suffix}"
        path.write_bytes(data[: len(data) * percent // 100])
        with contextlib.suppress(duckdb.Error):
            partial_row_counts.append(connection.execute(COUNT_SQL.format(path)).fetchone()[0])
    assert partial_row_counts == []


@pytest.mark.parametrize("suffix", ["gz", "zst"])
def test_complete_file_control(connection, tmp_path, suffix):
    path = write_plan(tmp_path / f"plan.csv.{suffix}")
    assert connection.execute(COUNT_SQL.format(path)).fetchall() == [(ROW_COUNT,)]


def write_dates(directory, first_date, second_date):
    (directory / "a.csv").write_text(f"route_id,due_date\n1,{first_date}\n")
    (directory / "b.csv").write_text(f"route_id,due_date\n2,{second_date}\n")


@pytest.mark.parametrize("first_date", ["2026-02-14", "", "02/14/2026"], ids=["iso", "empty", "month_first"])
def test_ambiguous_dates_in_second_file_are_refused(connection, tmp_path, first_date):
    write_dates(tmp_path, first_date, "02/01/2026")
    sql = f"""SELECT month(due_date) FROM wh.routes
              JOIN read_csv('{tmp_path}/*.csv', union_by_name = true) plan USING (route_id) WHERE route_id = 2"""
    with pytest.raises(duckdb.Error):
        connection.execute(sql).fetchall()


def test_ambiguous_dates_in_first_file_control(connection, tmp_path):
    write_dates(tmp_path, "02/01/2026", "02/01/2026")
    with pytest.raises(duckdb.Error, match="INVALID_INPUT"):
        connection.execute(MONTH_SQL.format(tmp_path / "*.csv")).fetchall()
