"""`fill` interpolates as DuckDB does, and extrapolates along the line through the two nearest values (A1)."""

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


CALLS = [
    "fill({}) OVER (ORDER BY id)",
    "fill({} ORDER BY id) OVER (ORDER BY id)",
    "fill({} ORDER BY id DESC) OVER (ORDER BY id)",
    "fill({}) OVER (ORDER BY id RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING)",
]


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    "value", ["weight_kg", "weight_kg - 20", "7", "(weight_kg - 5)::DECIMAL(9, 2)", "DATE '1969-12-27' + weight_kg"]
)
def test_interpolation_equals_duckdb(cluster, call, value):
    sql = f"SELECT id, {call.format(f'if(id IN (0, 3, 10, 16, 29), {value}, NULL)')} FROM wh.shipments"
    # DuckDB fails if the argument order is that of the window.
    assert_same_rows(cluster, sql, sql.replace("BY id) OVER (ORDER BY id)", "BY id) OVER ()"))


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize(
    "value",
    [
        "(100 - id * 3)::UTINYINT",
        "(100 - id * 3)::UINTEGER",
        f"({2**64 - 1} - id * 3)::UBIGINT",
        f"{2**60} - id * 3",
        "(2100000000 - id::BIGINT * 140000000)::INTEGER",
        "(0.5 - id * 0.03)::DECIMAL(4, 2)",
    ],
)
def test_decreasing_line_is_exact(cluster, call, value):
    sql = f"SELECT id, {call.format(f'if(id IN (5, 21), {value}, NULL)')} FROM wh.shipments"
    assert_same_rows(cluster, sql, f"SELECT id, {value} FROM wh.shipments")


@pytest.mark.parametrize(("first", "last", "expected_value"), [(0, 10, 17), (10, 0, -7)])
def test_extrapolation_rounds_to_nearest(cluster, first, last, expected_value):
    call = f"fill(CASE id WHEN 0 THEN {first} WHEN 3 THEN {last} END) OVER (ORDER BY id)"
    assert_same_rows(cluster, f"SELECT {call} FROM wh.shipments QUALIFY id = 5", f"SELECT {expected_value}")
