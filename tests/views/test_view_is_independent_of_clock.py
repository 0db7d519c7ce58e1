"""A view or a row expression that reads the clock must be refused, or must not change an answer."""

import datetime
import time

import pytest

from harness.commands import create_view
from harness.queries import fetch_sorted_rows


def get_utc_time():
    return datetime.datetime.now(datetime.UTC).replace(tzinfo=None)


def compare_recent_rows(cluster, table, clock_sql):
    """One row for each 10 ms from one hour ago; the view keeps the last hour."""
    start = get_utc_time()
    path = cluster.create_table(
        table,
        f"SELECT i AS id, TIMESTAMP '{start}' - INTERVAL 1 HOUR + to_milliseconds(i * 10) AS ts FROM range(20000) t(i)",
    )
    query = f"SELECT id, ts FROM {table} WHERE ts >= {clock_sql.format(start=start)} - INTERVAL 1 HOUR"
    create_view(cluster, f"{table}_recent", query, check=False)
    created_at = get_utc_time()
    time.sleep(3)
    cluster.run_command("load", table, path)
    create_view(cluster, f"{table}_recent", query, check=False)  # Waits until the new rows are covered.
    sql = f"SELECT count(*), sum(id) FROM {{}} WHERE ts >= TIMESTAMP '{created_at}' - INTERVAL 1 HOUR"
    expected = fetch_sorted_rows(cluster.connect_oracle(), sql.format(f"read_parquet(['{path}', '{path}'])"))
    assert fetch_sorted_rows(cluster.connect(), sql.format(f"wh.{table}")) == expected


def test_view_on_localtimestamp_loses_no_rows(small_cluster):
    compare_recent_rows(small_cluster, "events", "localtimestamp")


def test_view_on_constant_time_control(small_cluster):
    compare_recent_rows(small_cluster, "events_control", "TIMESTAMP '{start}'")


@pytest.mark.parametrize(
    ("name", "predicate"), [("age", "age(ts) < INTERVAL 30 DAY"), ("localtime", "ts::TIME < localtime")]
)
def test_view_on_clock_is_refused(small_cluster, name, predicate):
    small_cluster.create_table(f"t_{name}", "SELECT 1 AS id, TIMESTAMP '2026-01-01' AS ts")
    result = create_view(small_cluster, f"v_{name}", f"SELECT id FROM t_{name} WHERE {predicate}", check=False)
    assert result.returncode == 1, result.stdout


@pytest.mark.parametrize(
    ("name", "predicate"), [("age", "age(ts) > INTERVAL 30 DAY"), ("localtimestamp", "ts < current_localtimestamp()")]
)
def test_replace_where_on_clock_is_refused(small_cluster, name, predicate):
    small_cluster.create_table(f"r_{name}", "SELECT 1 AS id, TIMESTAMP '2026-01-01' AS ts")
    result = small_cluster.run_command("load", f"r_{name}", "--replace-where", predicate, check=False)
    assert result.returncode == 1, result.stdout


def test_now_is_refused_control(small_cluster):
    small_cluster.create_table("t_now", "SELECT 1 AS id, DATE '2026-01-01' AS day")
    assert create_view(small_cluster, "v_now", "SELECT id FROM t_now WHERE day < today()", check=False).returncode == 1
    assert small_cluster.run_command("load", "t_now", "--replace-where", "day < today()", check=False).returncode == 1
