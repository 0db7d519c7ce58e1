"""EXCEPT ALL and INTERSECT ALL must return a TIMETZ value unchanged."""

import pytest

pytestmark = pytest.mark.shares_cluster


OPERAND_SQL = "SELECT shipped_at::TIMETZ AS local_time FROM wh.shipments WHERE id {}"


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table(
        "shipments",
        "SELECT i AS id, TIMESTAMPTZ '2026-01-01 00:00:00+00' + to_hours(i) AS shipped_at FROM range(24) source(i)",
    )
    return three_worker_cluster


def assert_times_are_kept(cluster, operator, time_zone, row_count):
    connection = cluster.connect().execute(f"SET TimeZone = '{time_zone}'")
    left = OPERAND_SQL.format(f"< {row_count}")
    right = OPERAND_SQL.format(f"< {row_count}" if operator.startswith("INTERSECT") else f">= {row_count}")
    sql = "SELECT local_time::VARCHAR FROM ({}) ORDER BY ALL"
    expected = connection.execute(sql.format(left)).fetchall()
    assert connection.execute(sql.format(f"{left} {operator} {right}")).fetchall() == expected


@pytest.mark.parametrize(("time_zone", "row_count"), [("UTC", 3), ("Asia/Kolkata", 3), ("Asia/Kolkata", 23)])
@pytest.mark.parametrize("operator", ["EXCEPT ALL", "INTERSECT ALL"])
def test_set_operation_with_all(warehouse, operator, time_zone, row_count):
    assert_times_are_kept(warehouse, operator, time_zone, row_count)


@pytest.mark.parametrize("operator", ["EXCEPT", "INTERSECT"])
def test_set_operation_without_all_control(warehouse, operator):
    assert_times_are_kept(warehouse, operator, "Asia/Kolkata", 23)
