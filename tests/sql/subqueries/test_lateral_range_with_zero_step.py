"""A lateral range or generate_series must fail on a step of 0, as in DuckDB, instead of dropping the input row."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


CALLS = [
    "range(0, 5, step)",
    "generate_series(0, 5, step)",
    "range(start, start + INTERVAL 1 DAY, step * INTERVAL 1 HOUR)",
]


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    for table_name, first_step in (("zero_steps", 0), ("positive_steps", 1)):
        sql = (
            f"SELECT i AS id, {first_step} + i % 10 AS step, TIMESTAMP '2026-01-01' AS start FROM range(100) source(i)"
        )
        three_worker_cluster.create_table(table_name, sql)
    return three_worker_cluster


@pytest.mark.parametrize("call", CALLS)
def test_zero_step_fails(warehouse, call):
    for connection in (warehouse.connect_oracle(), warehouse.connect()):
        with pytest.raises(duckdb.Error, match="interval cannot be 0"):
            connection.execute(f"SELECT count(DISTINCT id) FROM wh.zero_steps, {call}").fetchall()


@pytest.mark.parametrize("call", CALLS)
def test_positive_step_control(warehouse, call):
    sql = f"SELECT count(*), count(DISTINCT id) FROM wh.positive_steps, {call}"
    assert warehouse.connect().execute(sql).fetchall() == warehouse.connect_oracle().execute(sql).fetchall()


def test_zero_step_with_null_bound_yields_no_rows(warehouse):
    sql = "SELECT count(*) FROM wh.zero_steps, range(0, if(step > 0, 5, NULL), step)"
    assert warehouse.connect().execute(sql).fetchall() == warehouse.connect_oracle().execute(sql).fetchall()
