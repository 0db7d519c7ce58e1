"""A view must not answer a query whose INTERVAL constant has other calendar units."""

import pytest

from harness.commands import create_view
from harness.queries import fetch_sorted_rows

ROWS_SQL = """
    SELECT i AS id, (i % 7)::INTEGER AS store, TIMESTAMP '2026-01-01' + INTERVAL (i % 90) DAY AS shipped_at,
           TIMESTAMP '2026-01-01' + INTERVAL (i % 90 + i % 37) DAY AS delivered_at, (i % 100)::DECIMAL(9, 2) AS amount
    FROM range(100000) AS t(i)"""
QUERIES = {
    "key": "SELECT time_bucket(INTERVAL {}, shipped_at), sum(amount) FROM {} GROUP BY ALL",
    "state": "SELECT store, count(*) FILTER (delivered_at > shipped_at + INTERVAL {}) FROM {} GROUP BY ALL",
    "filter": "SELECT id, store FROM {1} WHERE delivered_at > shipped_at + INTERVAL {0}",
}


def compare_with_oracle(cluster, table, template, view_interval, query_interval):
    cluster.create_table(table, ROWS_SQL)
    create_view(cluster, f"{table}_view", template.format(view_interval, table))
    sql = template.format(query_interval, f"wh.{table}")
    assert fetch_sorted_rows(cluster.connect(), sql) == fetch_sorted_rows(cluster.connect_oracle(), sql)


@pytest.mark.parametrize("kind", QUERIES)
def test_view_of_30_days_does_not_answer_one_month(small_cluster, kind):
    compare_with_oracle(small_cluster, kind + "_30", QUERIES[kind], "30 DAY", "1 MONTH")


@pytest.mark.parametrize("kind", QUERIES)
def test_view_of_31_days_control(small_cluster, kind):
    compare_with_oracle(small_cluster, kind + "_31", QUERIES[kind], "31 DAY", "1 MONTH")
