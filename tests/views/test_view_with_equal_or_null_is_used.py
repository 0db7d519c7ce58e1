"""A query with exactly the SQL of a view must read that view."""

import pytest

from harness.cluster import get_last_query

ROW_COUNT = 200_000


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table(
        "shipments",
        f"SELECT i % 5 AS route, nullif(i % 7, 3) AS planned, nullif(i % 5, 2) AS actual FROM range({ROW_COUNT}) r(i)",
    )
    return small_cluster


def assert_view_is_read(cluster, name, predicate):
    query = f"SELECT route, count(*) FROM {{}} WHERE {predicate} GROUP BY ALL"
    cluster.run_command("materialized-view", "create", name, "--query", query.format("shipments"))
    with cluster.connect() as connection:
        connection.execute(query.format("wh.shipments")).fetchall()
        assert get_last_query(connection)["rows_scanned"] < ROW_COUNT / 100


def test_view_with_equal_or_null(warehouse):
    assert_view_is_read(warehouse, "unchanged", "planned = actual OR (planned IS NULL AND actual IS NULL)")


def test_view_with_inequality_control(warehouse):
    assert_view_is_read(warehouse, "exceeded", "planned < actual OR (planned IS NULL AND actual IS NULL)")
