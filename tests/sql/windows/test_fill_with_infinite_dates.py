"""`fill` must ignore infinite dates and timestamps when it interpolates, as DuckDB does."""

import pytest

pytestmark = pytest.mark.shares_cluster


CONTRACTS_SQL = """
    FROM (VALUES (1, '2024-01-01'), (2, NULL), (3, 'infinity'), (4, '2024-01-07')) t(id, valid_until)"""
QUERY = "SELECT (fill(valid_until::{}) OVER (ORDER BY id))::VARCHAR FROM wh.contracts WHERE {} ORDER BY id"


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table("contracts", CONTRACTS_SQL)
    return small_cluster.connect(), small_cluster.connect_oracle()


def check_query(connections, query):
    connection, oracle = connections
    assert connection.execute(query).fetchall() == oracle.execute(query).fetchall()


@pytest.mark.parametrize("type_name", ["DATE", "TIMESTAMP_NS"])
@pytest.mark.parametrize("predicate", ["id <= 3", "id <= 4"])
def test_gap_beside_infinity(connections, type_name, predicate):
    check_query(connections, QUERY.format(type_name, predicate))


@pytest.mark.parametrize("type_name", ["DATE", "TIMESTAMP_NS"])
def test_gap_between_finite_values_control(connections, type_name):
    check_query(connections, QUERY.format(type_name, "id <> 3"))
