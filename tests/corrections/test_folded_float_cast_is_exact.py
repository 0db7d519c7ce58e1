"""A cast of a floating-point constant that rounds to above the integer type's maximum must not wrap around."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


CASES = [("127.5", "TINYINT"), ("255.5", "UTINYINT"), ("32767.7", "SMALLINT"), ("2147483647.5", "INTEGER")]


@pytest.fixture(scope="module")
def connection(three_worker_cluster):
    three_worker_cluster.create_table("numbers", "SELECT i::INTEGER AS id FROM range(100) source(i)")
    values = ", ".join(f"({value}::DOUBLE)" for value, _ in CASES)
    three_worker_cluster.create_table("bounds", f"FROM (VALUES {values}) source(value)")
    return three_worker_cluster.connect()


@pytest.mark.parametrize(("value", "type_name"), CASES)
def test_try_cast_of_constant_is_null(connection, value, type_name):
    sql = f"SELECT TRY_CAST({value}::DOUBLE AS {type_name}) FROM wh.numbers WHERE id = 0"
    assert connection.execute(sql).fetchall() == [(None,)]


def test_cast_of_parameter_fails(connection):
    with pytest.raises(duckdb.Error, match="out of range"):
        connection.execute("SELECT count(*) FROM wh.numbers WHERE id > ?::DOUBLE::TINYINT", [127.5]).fetchall()


def count_rows_after_deletion(cluster, table_name, value):
    cluster.create_table(table_name, "SELECT i::INTEGER AS id FROM range(100) source(i)")
    cluster.run_command("load", table_name, "--replace-where", f"id > {value}::DOUBLE::TINYINT", check=False)
    return cluster.connect().execute(f"SELECT count(*) FROM wh.{table_name}").fetchone()[0]


def test_replace_where_deletes_no_row_below_the_bound(three_worker_cluster):
    assert count_rows_after_deletion(three_worker_cluster, "wrapped", "127.5") == 100


def test_replace_where_control(three_worker_cluster):
    assert count_rows_after_deletion(three_worker_cluster, "in_range", "127.4") == 100


@pytest.mark.parametrize(("value", "type_name"), CASES)
def test_try_cast_of_column_control(connection, value, type_name):
    sql = f"SELECT TRY_CAST(value AS {type_name}) FROM wh.bounds WHERE value = {value}"
    assert connection.execute(sql).fetchall() == [(None,)]


def test_cast_that_the_binder_evaluates_is_null(connection):
    """LIMIT NULL is no limit."""
    rows = connection.execute("FROM wh.numbers LIMIT TRY_CAST(255.5::DOUBLE AS UTINYINT)").fetchall()
    assert len(rows) == 100


@pytest.mark.parametrize(
    "sql",
    [
        "FROM wh.numbers OFFSET 255.5::FLOAT::UTINYINT",
        "FROM wh.numbers, range(255.5::DOUBLE::UTINYINT)",
        "FROM wh.numbers LIMIT ([255.5::DOUBLE]::UTINYINT[])[1]",
        "SELECT quantile_disc(id, 255.5::DOUBLE::UTINYINT) FROM wh.numbers",
        "PREPARE above AS FROM wh.numbers WHERE id > $1; EXECUTE above(127.5::DOUBLE::TINYINT)",
    ],
)
def test_cast_that_the_binder_evaluates_fails(connection, sql):
    with pytest.raises(duckdb.Error, match="out of range"):
        connection.execute(sql).fetchall()


@pytest.mark.parametrize("type_name", ["INTEGER", "DECIMAL(4, 0)"])
def test_text_cast_that_the_binder_evaluates_is_zero(connection, type_name):
    assert connection.execute(f"FROM wh.numbers LIMIT '7.5e-9'::{type_name}").fetchall() == []


def test_corrected_casts_run_in_the_cluster(connection):
    sql = "EXPLAIN SELECT sum(value::BIGINT + TRY_CAST(value AS TINYINT) + value::VARCHAR::INTEGER) FROM wh.bounds"
    assert "Reason" not in connection.execute(sql).fetchall()[0][1]
