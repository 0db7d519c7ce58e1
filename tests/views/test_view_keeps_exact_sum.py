"""If every product is an integer, the sum is exact in any order of addition, and a view must not change it."""

import pytest

UNBALANCED_SQL = """
    SELECT account, sum(amount * rate) FROM wh.entries JOIN rates USING (route_id)
    GROUP BY account HAVING sum(amount * rate) <> 0"""


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    assert 500 * 0.07 == 35
    three_worker_cluster.create_table(
        "entries",
        "SELECT (i % 2)::INTEGER AS route_id, if(i % 2 = 0, 500, -35)::DOUBLE AS amount FROM range(100000) source(i)",
    )
    view_sql = "SELECT route_id, sum(amount) FROM entries GROUP BY ALL"
    three_worker_cluster.run_command("materialized-view", "create", "totals", "--query", view_sql)
    return three_worker_cluster


def list_unbalanced_accounts(connection):
    connection.execute(
        "CREATE TABLE rates AS FROM (VALUES (0, 0.07::DOUBLE, 'a'), (1, 1, 'a')) source(route_id, rate, account)"
    )
    return connection.execute(UNBALANCED_SQL).fetchall()


def test_balanced_account_is_not_listed(warehouse):
    assert list_unbalanced_accounts(warehouse.connect()) == list_unbalanced_accounts(warehouse.connect_oracle()) == []


def test_without_view_control(warehouse):
    connection = warehouse.connect().execute("SET splitplan_use_materialized_views = false")
    assert list_unbalanced_accounts(connection) == []
