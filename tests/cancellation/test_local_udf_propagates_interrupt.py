"""Ctrl-C during a Python UDF on a local column must end the query, and a failed call must not become NULL."""

import duckdb
import pytest

JOINED_QUERY = "SELECT find_region(p.depot), count(*) FROM plan p JOIN wh.shipments USING (route_id) GROUP BY ALL"
SUBQUERY_QUERY = """
    SELECT region, count(*) FROM (SELECT route_id, find_region(depot) AS region FROM plan)
    JOIN wh.shipments USING (route_id) GROUP BY ALL"""


@pytest.fixture(scope="module")
def loaded_cluster(small_cluster):
    small_cluster.create_table("shipments", "SELECT i % 10 AS route_id FROM range(1000) t(i)")
    return small_cluster


def run_query(cluster, query, exception_type, failure_count):
    """Runs `query` with a UDF whose first `failure_count` calls raise `exception_type`."""
    exceptions = [exception_type() for _ in range(failure_count)]

    def find_region(depot):
        if exceptions:
            raise exceptions.pop()
        return "north"

    connection = cluster.connect()
    connection.create_function("find_region", find_region, ["VARCHAR"], "VARCHAR")
    connection.execute("CREATE TABLE plan AS SELECT i AS route_id, 'depot ' || i AS depot FROM range(10) t(i)")
    return connection.execute(query).fetchall()


def check_interrupt(cluster, query):
    """Python's SIGINT handler raises KeyboardInterrupt in the UDF if that runs on the main thread."""
    with pytest.raises(duckdb.Error):
        run_query(cluster, query, KeyboardInterrupt, failure_count=1)


def check_transient_failure(cluster, query):
    try:
        rows = run_query(cluster, query, TimeoutError, failure_count=2)
    except duckdb.Error:
        return
    assert rows == [("north", 1000)]


def test_interrupt_ends_query(loaded_cluster):
    check_interrupt(loaded_cluster, JOINED_QUERY)


def test_interrupt_in_local_subquery_control(loaded_cluster):
    check_interrupt(loaded_cluster, SUBQUERY_QUERY)


def test_transient_failure_does_not_become_null(loaded_cluster):
    check_transient_failure(loaded_cluster, JOINED_QUERY)


def test_transient_failure_in_local_subquery_control(loaded_cluster):
    check_transient_failure(loaded_cluster, SUBQUERY_QUERY)
