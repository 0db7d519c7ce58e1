"""A view must not make a conditional sum fail."""

import pytest

from harness.commands import create_view
from harness.queries import fetch_sorted_rows

SALES_SQL = """
    SELECT (i % 7)::INTEGER AS store, ['sold', 'lost', 'late'][1 + i % 3] AS status, (i % 100)::DECIMAL(9, 2) AS amount,
           (i % 9)::INTEGER AS quantity FROM range(100000) AS t(i)"""
PLAN_SQL = "CREATE TABLE plan AS SELECT (i % 9)::INTEGER AS store, 'region ' || i % 2 AS region FROM range(12) AS t(i)"
QUERY = (
    "SELECT region, sum(CASE WHEN status = 'lost' THEN {} END) FROM plan LEFT JOIN wh.sales USING (store) GROUP BY ALL"
)


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table("sales", SALES_SQL)
    create_view(small_cluster, "totals", "SELECT store, status, sum(amount), sum(quantity) FROM sales GROUP BY ALL")
    return small_cluster.connect().execute(PLAN_SQL), small_cluster.connect_oracle().execute(PLAN_SQL)


def compare_with_oracle(connections, sql, uses_views):
    client, oracle = connections
    client.execute(f"SET splitplan_use_materialized_views = {uses_views}")
    assert fetch_sorted_rows(client, sql) == fetch_sorted_rows(oracle, sql)


@pytest.mark.parametrize("column", ["amount", "quantity"])
def test_sum_of_case_without_else(connections, column):
    compare_with_oracle(connections, QUERY.format(column), uses_views=True)


def test_without_views_control(connections):
    compare_with_oracle(connections, QUERY.format("amount"), uses_views=False)


def test_with_else_zero_control(connections):
    compare_with_oracle(connections, QUERY.format("amount ELSE 0"), uses_views=True)
