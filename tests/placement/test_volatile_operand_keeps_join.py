"""A volatile operand of `nullif` or `CASE x WHEN` in a WHERE clause must not turn a join into a cross product."""

import pytest

pytestmark = pytest.mark.shares_cluster


ROW_COUNT = 300_000
QUERY = "SELECT count(*) FROM wh.shipments s, wh.scans c WHERE s.id = c.shipment_number::BIGINT AND {predicate}"


@pytest.fixture(scope="module")
def connection(small_cluster):
    small_cluster.create_table("shipments", f"SELECT i AS id FROM range({ROW_COUNT}) t(i)")
    small_cluster.create_table("scans", f"SELECT i::VARCHAR AS shipment_number FROM range({ROW_COUNT}) t(i)")
    return small_cluster.connect().execute("SET splitplan_statement_timeout_seconds = 30")


def check_join(connection, predicate):
    """`predicate` is volatile, but true for every row."""
    query = QUERY.format(predicate=predicate)
    assert "CROSS_PRODUCT" not in connection.execute(f"EXPLAIN {query}").fetchone()[1]
    assert connection.execute(query).fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize(
    "predicate", ["CASE floor(random()) WHEN 0 THEN true WHEN 1 THEN false END", "nullif(floor(random()), 1) = 0"]
)
def test_join_beside_repeated_volatile_operand(connection, predicate):
    check_join(connection, predicate)


def test_join_beside_volatile_comparison_control(connection):
    check_join(connection, "floor(random()) = 0")
