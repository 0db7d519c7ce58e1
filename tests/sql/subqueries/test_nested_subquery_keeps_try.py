"""TRY must suppress an error also in a comparison inside two correlated subqueries (A1, A9)."""

import pytest

NESTED_SQL = """
    SELECT count(*) FROM wh.shipments a WHERE EXISTS (
        FROM wh.shipments b WHERE b.route_id = a.route_id AND EXISTS (
            FROM wh.shipments c WHERE {comparison}))"""
SINGLE_SQL = "SELECT count(*) FROM wh.shipments b WHERE EXISTS (FROM wh.shipments c WHERE {comparison})"


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table(
        "shipments", "SELECT range AS route_id, if(range % 2 = 0, 'n/a', range::VARCHAR) AS code FROM range(10)"
    )
    return small_cluster


def check_result(cluster, sql):
    with cluster.connect_client(threads=1, memory_limit="1GB", max_temp_directory_size="1GB") as connection:
        assert connection.execute(sql).fetchall() == cluster.connect_oracle().execute(sql).fetchall() == [(8,)]


def test_try_in_a_nested_subquery(warehouse):
    check_result(warehouse, NESTED_SQL.format(comparison="TRY(c.code::INTEGER) < b.route_id::INTEGER"))


def test_try_in_one_subquery_control(warehouse):
    check_result(warehouse, SINGLE_SQL.format(comparison="TRY(c.code::INTEGER) < b.route_id::INTEGER"))


def test_try_cast_in_a_nested_subquery_control(warehouse):
    check_result(warehouse, NESTED_SQL.format(comparison="TRY_CAST(c.code AS INTEGER) < b.route_id::INTEGER"))
