"""A local column that is only grouped must reach the cluster as an opaque id, also through a CTE with two readers."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

pytestmark = pytest.mark.shares_cluster


MIN_SALARY = 987_654_321_987
QUERY_SQL = """
    WITH plan AS {hint} (FROM staff)
    SELECT DISTINCT salary, mode FROM plan JOIN wh.shipments USING (route_id)
    WHERE route_id IN (SELECT route_id + 3 FROM plan) {limit}
"""
INLINED_QUERIES = {
    "limit": QUERY_SQL.format(hint="", limit="LIMIT 5000"),
    "not_materialized": QUERY_SQL.format(hint="NOT MATERIALIZED", limit=""),
}


def encode_signed_leb128(value):
    """Returns a positive value as DuckDB serializes an integer constant of a plan."""
    encoded = bytearray()
    while value >= 64:
        encoded.append(value & 127 | 128)
        value >>= 7
    return bytes(encoded + bytes([value]))


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table("shipments", "SELECT i % 1000 AS route_id, 'm' || i % 7 AS mode FROM range(200000) t(i)")
    return RecordingProxy(small_cluster.state["endpoint"])


@pytest.fixture
def connection(small_cluster, proxy):
    connection = connect_endpoint(small_cluster, proxy.endpoint)
    connection.execute(
        f"CREATE TABLE staff AS SELECT i AS route_id, {MIN_SALARY} + i % 50 AS salary FROM range(0, 1000, 3) t(i)"
    )
    proxy.reset_counters()
    return connection


def check_salary_is_private(connection, proxy, sql):
    assert connection.execute(sql).fetchall()
    is_minimum_sent = encode_signed_leb128(MIN_SALARY) in proxy.uploaded_bytes
    assert not is_minimum_sent
    connection.execute("SET splitplan_upload_policy = 'keys_only'")
    assert connection.execute(sql).fetchall()


@pytest.mark.parametrize("query_name", INLINED_QUERIES)
def test_inlined_cte_sends_no_salary(connection, proxy, query_name):
    check_salary_is_private(connection, proxy, INLINED_QUERIES[query_name])


def test_materialized_cte_control(connection, proxy):
    check_salary_is_private(connection, proxy, QUERY_SQL.format(hint="MATERIALIZED", limit="LIMIT 5000"))
