"""Expressions that differ only in constants that compare equal, such as 1 month and 30 days, must stay separate."""

import datetime
import os
import threading

import duckdb
import pandas
import pytest

from harness.queries import SHIPMENTS_SQL

pytestmark = pytest.mark.shares_cluster


DAY = "(DATE '2026-01-20' + id)"
MONTH_PAIR = ("INTERVAL 1 MONTH", "INTERVAL 30 DAY")
CASES = [
    (f"{DAY} + {{}}", MONTH_PAIR),
    (f"{DAY}::TIMESTAMPTZ + INTERVAL 60 DAY + {{}}", ("INTERVAL '1 day'", "INTERVAL '24 hours'")),
    (f"max({DAY} + {{}}) FILTER (id < 9)", MONTH_PAIR),
    (f"count(DISTINCT {DAY} + {{}})", MONTH_PAIR),
    (f"lag({DAY} + {{}}) OVER (ORDER BY id)", MONTH_PAIR),
    (f"count(*) OVER (PARTITION BY {DAY} + {{}})", MONTH_PAIR),
    (f"count(*) OVER (ORDER BY {DAY} + id * 30 RANGE BETWEEN CURRENT ROW AND {{}} FOLLOWING)", MONTH_PAIR),
    (f"CASE WHEN {DAY} + {{}} > DATE '2026-02-19' THEN 'late' END", MONTH_PAIR),
    ("(id + 1) / {}", ("'0.0'::DOUBLE", "'-0.0'::DOUBLE")),
]


@pytest.fixture(scope="module")
def connection(three_worker_cluster):
    three_worker_cluster.create_table("shipments", SHIPMENTS_SQL)
    return three_worker_cluster.connect().execute("SET TimeZone = 'Europe/Berlin'")


@pytest.mark.parametrize(("template", "constants"), CASES)
def test_both_expressions_in_one_query(connection, template, constants):
    def fetch_columns(*column_constants):
        items = ", ".join(f"({template.format(constant)})::VARCHAR" for constant in column_constants)
        rows = connection.execute(f"SELECT {items} FROM wh.shipments").fetchall()
        return [sorted(column, key=str) for column in zip(*rows, strict=True)]

    expected_columns = [fetch_columns(constant)[0] for constant in constants]
    assert expected_columns[0] != expected_columns[1]
    assert fetch_columns(*constants) == expected_columns


def test_both_expressions_in_one_filter(connection):
    predicates = [f"{DAY} + {constant} = DATE '2026-02-21'" for constant in MONTH_PAIR]
    query = "SELECT id FROM wh.shipments WHERE {} ORDER BY id"
    assert connection.execute(query.format(" OR ".join(predicates))).fetchall() == [(1,), (2,)]
    assert connection.execute(query.format(" AND ".join(predicates))).fetchall() == []


def test_aggregates_of_equal_variables(connection):
    connection.execute("SET VARIABLE one_month = INTERVAL 1 MONTH; SET VARIABLE thirty_days = INTERVAL 30 DAY")
    month_end, days_end = (f"min({DAY} + getvariable('{name}'))" for name in ("one_month", "thirty_days"))
    assert connection.execute(f"SELECT day({month_end}), day({days_end}) FROM wh.shipments").fetchall() == [(20, 19)]


def test_aggregates_of_zero_variables(connection):
    connection.execute("SET VARIABLE positive = '0.0'::DOUBLE; SET VARIABLE negative = '-0.0'::DOUBLE")
    sql = "SELECT min((id + 1) / getvariable('positive')), min((id + 1) / getvariable('negative')) FROM wh.shipments"
    assert connection.execute(sql).fetchall() == [(float("inf"), float("-inf"))]


def test_aggregates_of_equal_parameters(connection):
    connection.execute(
        f"PREPARE ends AS SELECT day(min({DAY} + $1::INTERVAL)), day(min({DAY} + $2::INTERVAL)) FROM wh.shipments"
    )
    assert connection.execute("EXECUTE ends(INTERVAL 1 MONTH, INTERVAL 30 DAY)").fetchall() == [(20, 19)]


def test_aggregate_filters_of_equal_parameters(connection):
    month_count, days_count = (f"count(*) FILTER ({DAY} + ${index} < DATE '2026-02-21')" for index in (1, 2))
    connection.execute(f"PREPARE counts AS SELECT {month_count}, {days_count} FROM wh.shipments")
    assert connection.execute("EXECUTE counts(INTERVAL 1 MONTH, INTERVAL 30 DAY)").fetchall() == [(1, 2)]
    assert connection.execute("EXECUTE counts(INTERVAL 30 DAY, INTERVAL 30 DAY)").fetchall() == [(2, 2)]


def test_aggregates_of_nested_variables(connection):
    connection.execute("SET VARIABLE months = {'step': [INTERVAL 1 MONTH]}")
    connection.execute("SET VARIABLE days = {'step': [INTERVAL 30 DAY]}")
    month_end, days_end = (f"min({DAY} + getvariable('{name}').step[1])" for name in ("months", "days"))
    assert connection.execute(f"SELECT day({month_end}), day({days_end}) FROM wh.shipments").fetchall() == [(20, 19)]


@pytest.mark.parametrize(
    "constructor",
    [
        "union_value",
        pytest.param("struct_pack", id="control"),
    ],
)
def test_equal_intervals_in_variables(connection, constructor):
    connection.execute(f"SET VARIABLE a = {constructor}(i := INTERVAL 1 MONTH)")
    connection.execute(f"SET VARIABLE b = {constructor}(i := INTERVAL 30 DAY)")
    sql = f"SELECT min({DAY} + (getvariable('a')).i), min({DAY} + (getvariable('b')).i) FROM wh.shipments"
    assert connection.execute(sql).fetchone() == (datetime.datetime(2026, 2, 20), datetime.datetime(2026, 2, 19))


ZERO_QUERY = "SELECT min((id + 1) / ?), min((id + 1) / ?) FROM wh.shipments"


def test_aggregates_of_zero_parameters_in_prepared_statement(connection):
    assert connection.executemany(ZERO_QUERY, [[0.0, -0.0]]).fetchall() == [(float("inf"), float("-inf"))]


def test_aggregates_of_zero_parameters_without_prepared_statement(connection):
    assert connection.execute(ZERO_QUERY, [0.0, -0.0]).fetchall() == [(float("inf"), float("-inf"))]


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        (ZERO_QUERY, [-0.0, 0.0]),
        (ZERO_QUERY, [0.0, 0.0]),
        ("SELECT count(*) FILTER (1 / ? > id), count(*) FILTER (1 / ? > id) FROM wh.shipments", [0.0, -0.0]),
        ("SELECT min(1 / (?)[1] + id), min(1 / (?)[1] + id) FROM wh.shipments", [[0.0], [-0.0]]),
        (
            "SELECT first(id ORDER BY (1 / ? > 0) = (id < 5), id), first(id ORDER BY (1 / ? > 0) = (id < 5), id) "
            "FROM wh.shipments",
            [0.0, -0.0],
        ),
        (
            f"WITH shipments AS (FROM wh.shipments) SELECT min({DAY} + ?), min({DAY} + ?) FROM shipments "
            "WHERE id IN (SELECT range FROM range(9) WHERE range > route)",
            [duckdb.IntervalValue("1 month"), duckdb.IntervalValue("30 days")],
        ),
    ],
)
def test_each_parameter_keeps_its_value(connection, sql, parameters):
    expected_row = tuple(connection.execute(sql, [value] * 2).fetchone()[0] for value in parameters)
    assert connection.execute(sql, parameters).fetchall() == [expected_row]
    assert connection.sql(sql, params=parameters).fetchall() == [expected_row]


def test_statement_with_separated_parameters_keeps_names_and_effects(connection):
    sql = "SELECT min(id / $a), min(id / $b) FROM wh.shipments JOIN ids USING (id) WHERE DATE '2026-01-01' > $day"
    ids = pandas.DataFrame({"id": [1]})  # noqa: F841
    parameters = {"a": 0.0, "b": -0.0, "day": "2025-01-01"}
    connection.execute(f"CREATE TABLE limits AS {sql}", parameters)
    assert connection.execute(f"INSERT INTO limits {sql}", parameters).fetchall() == [(1,)]
    assert connection.execute("FROM limits").fetchall() == [(float("inf"), float("-inf"))] * 2
    assert [column[0] for column in connection.description] == ["min((id / $a))", "min((id / $b))"]
    with pytest.raises(duckdb.BinderException, match="missing_column"):
        connection.execute(f"{sql} AND missing_column", parameters)


def test_aggregates_of_union_parameters(connection):
    connection.execute(
        f"PREPARE members AS SELECT day(min({DAY} + ($1).i)), day(min({DAY} + ($2).i)) FROM wh.shipments"
    )
    arguments = ", ".join(f"union_value(i := {constant})" for constant in MONTH_PAIR)
    assert connection.execute(f"EXECUTE members({arguments})").fetchall() == [(20, 19)]


def test_separated_parameters_read_pipe_once(connection, tmp_path):
    path = tmp_path / "ids.csv"
    os.mkfifo(path)
    threading.Thread(target=path.write_text, args=["id\n1\n2\n"], daemon=True).start()
    sql = f"SELECT count(*), min(id / ?), min(id / ?) FROM '{path}' JOIN wh.shipments USING (id)"
    assert connection.execute(sql, [0.0, -0.0]).fetchall() == [(2, float("inf"), float("-inf"))]
