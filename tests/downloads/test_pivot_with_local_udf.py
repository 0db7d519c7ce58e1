"""A PIVOT can aggregate a Python UDF on a local column, for any number of pivot values."""

import pytest

SQL = """
    PIVOT (SELECT amount, week, route_id FROM routes JOIN wh.trips USING (route_id) WHERE week < {week_count})
    ON week USING max({argument}) GROUP BY route_id ORDER BY route_id"""


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("trips", "SELECT i % 7 AS route_id, i % 52 AS week FROM range(1000) t(i)")
    return small_cluster


def assert_equal_to_duckdb(cluster, week_count, argument):
    results = []
    for connection in (cluster.connect(), cluster.connect_oracle()):
        connection.execute("CREATE TABLE routes AS SELECT i AS route_id, (i % 5)::VARCHAR AS amount FROM range(7) t(i)")
        connection.create_function("parse", lambda text: int(text), ["VARCHAR"], "BIGINT")
        results.append(connection.execute(SQL.format(week_count=week_count, argument=argument)).fetchall())
    assert results[0] == results[1]


def test_many_pivot_values(warehouse):
    assert_equal_to_duckdb(warehouse, 52, "parse(amount)")


def test_few_pivot_values_control(warehouse):
    assert_equal_to_duckdb(warehouse, 5, "parse(amount)")


def test_cast_control(warehouse):
    assert_equal_to_duckdb(warehouse, 52, "amount::BIGINT")
