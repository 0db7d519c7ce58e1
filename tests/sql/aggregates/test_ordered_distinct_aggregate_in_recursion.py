"""An aggregate with DISTINCT and ORDER BY must keep its order in a correlated subquery of a recursive CTE (A1, B3)."""

import pytest

STOPS = "SELECT (range % 4)::INT AS depth, (hash(range) % 1000000000)::BIGINT AS stop_id FROM range(300000)"
AGGREGATES = [
    "array_agg(DISTINCT stop_id ORDER BY stop_id DESC)",
    "string_agg(DISTINCT stop_id::VARCHAR, ',' ORDER BY stop_id::VARCHAR)",
]
RECURSIVE_QUERY = """
    WITH RECURSIVE levels(level, stops) AS (
        SELECT 0, '' UNION ALL
        SELECT level + 1, (SELECT {aggregate}::VARCHAR FROM wh.stops WHERE depth <= level) FROM levels WHERE level < 4)
    SELECT level, md5(stops), stops[:40] FROM levels ORDER BY level"""
PLAIN_QUERY = """
    SELECT level, md5((SELECT {aggregate}::VARCHAR FROM wh.stops WHERE depth <= level))
    FROM range(4) levels(level) ORDER BY level"""


@pytest.fixture
def connections(start_cluster):
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "2GiB")
    cluster.create_table("stops", STOPS)
    return cluster.connect(), cluster.connect_oracle()


def check_query(connections, query):
    connection, oracle = connections
    assert connection.execute(query).fetchall() == oracle.execute(query).fetchall()


@pytest.mark.parametrize("aggregate", AGGREGATES)
def test_order_in_recursive_term(connections, aggregate):
    check_query(connections, RECURSIVE_QUERY.format(aggregate=aggregate))


@pytest.mark.parametrize("aggregate", AGGREGATES)
def test_order_without_recursion_control(connections, aggregate):
    check_query(connections, PLAIN_QUERY.format(aggregate=aggregate))


@pytest.mark.parametrize("aggregate", AGGREGATES)
def test_order_without_distinct_control(connections, aggregate):
    check_query(connections, RECURSIVE_QUERY.format(aggregate=aggregate.replace("DISTINCT ", "")))
