"""Scans whose tasks divide the rows of the same row groups, and computed columns that are cached by code."""

import re

import pytest

from harness.cluster import get_last_query, run_cluster
from harness.results import assert_results_equal, fetch_result

ROWS = """
    SELECT i AS id, nullif(hash(i) % 400000, 5)::INTEGER AS key, nullif(i % 11, 0)::INTEGER AS amount,
           ['7', 'longer than twelve bytes', NULL][1 + i % 3] AS label,
           if(i % 50 > 0, TIMESTAMP '1969-11-20' + to_minutes(i // 3), NULL) AS time,
           DATE '1970-01-30' + (i % 5)::INTEGER AS day
    FROM range(600000) source(i)"""


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    arguments = ("--workers", 1, "--worker-threads", 4)
    with (
        run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster,
        cluster.connect_client(uses_result_cache=True) as connection,
    ):
        cluster.load_query("events", ROWS, "--create", "--cluster-by", "key")
        connection.execute(f"CREATE TABLE memory.events AS {ROWS}")
        yield connection


def check_query(client, sql):
    summary = f"SELECT count(*), sum(hash(result)) FROM ({sql}) result"
    expected = fetch_result(client, summary.format("memory.events"))
    assert_results_equal(fetch_result(client, summary.format("wh.events")), expected)


def test_slices_of_one_row_group_are_cached_together(client):
    # The estimate is one group per row, but the output is small enough for the result cache.
    sql = "SELECT id // 100000, sum(amount), count(*) FROM {0} GROUP BY ALL"
    client.execute(f"EXPLAIN ANALYZE {sql.format('wh.events')}").fetchall()
    profile = str(client.execute("SELECT details FROM splitplan_last_profile()").fetchall())
    assert re.search(r"SPLITS events\W+task_count=4", profile)
    check_query(client, sql)
    check_query(client, sql)
    assert get_last_query(client)["result_cache_hit_count"] == 1


def test_scan_after_a_scalar_subquery_is_cached(client):
    sql = "SELECT count(*) FROM {0} WHERE amount > (SELECT avg(amount) FROM {0})"
    check_query(client, sql)
    check_query(client, sql)
    assert get_last_query(client)["result_cache_hit_count"] == 2


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT key, count(*), max(time) FROM {0} GROUP BY ALL",
        "SELECT id, label FROM {0} WHERE key BETWEEN 90000 AND 310000 AND label LIKE '%twelve%'",
        "SELECT id, date_diff('month', day, time), date_diff('day', time, day), date_diff('hour', day, time) FROM {0}",
        "SELECT id, strftime(time, '%Y-%m %a'), strftime(time, '%d %H'), dayname(time), last_day(time) FROM {0}",
        "SELECT id, label::INTEGER + amount FROM {0} WHERE id % 3 <> 1",
        "SELECT a.id, b.id FROM {0} a LEFT JOIN {0} b ON a.key = b.key AND b.time < a.time WHERE a.amount > 2",
        "SELECT id FROM {0} a WHERE amount = 3 AND NOT EXISTS (FROM {0} b WHERE b.key = a.key AND b.id <> a.id)",
    ],
)
def test_result_equals_duckdb(client, sql):
    check_query(client, sql)
