"""A Python Decimal parameter with a positive exponent must keep its magnitude."""

import operator
import subprocess
import sys
import weakref
from decimal import Decimal

import duckdb
import pandas
import pytest

import splitplan
from harness.cluster import EXTENSION_PATH
from harness.tables import generate_table_name


def connect_package(cluster):
    return splitplan.connect(cluster.endpoint, cluster.state["token"], extension_path=EXTENSION_PATH)


def count_lighter_shipments(cluster, weight_limit):
    table_name = generate_table_name()
    cluster.create_table(table_name, "SELECT range::DECIMAL(9,2) AS weight_kg FROM range(1000)")
    sql = f"SELECT count(*) FROM wh.{table_name} WHERE weight_kg < ?"
    return connect_package(cluster).execute(sql, [weight_limit]).fetchone()[0]


def test_normalized_decimal(cluster):
    assert count_lighter_shipments(cluster, Decimal("500.00").normalize()) == 500


def test_decimal_control(cluster):
    assert count_lighter_shipments(cluster, Decimal("500.00")) == 500


@pytest.mark.parametrize("text", ["5E+2", "-1.25E+7", "0E+3", "9E+37", "1E+38", "123.450", "5E-3", "Infinity"])
def test_every_way_to_pass_a_parameter(cluster, text):
    cursor, value = connect_package(cluster).cursor(), Decimal(text)
    cursor.execute("CREATE TABLE copies (value DOUBLE)")
    cursor.executemany("INSERT INTO copies VALUES (?)", [(value,)])
    rows = [
        cursor.execute("FROM copies").fetchone(),
        cursor.execute("SELECT $limit::DOUBLE", parameters={"limit": value}).fetchone(),
        cursor.execute("SELECT (?).weights[1]::DOUBLE", [{"weights": [value]}]).fetchone(),
        cursor.sql("SELECT ?::DOUBLE", params=[value]).fetchone(),
    ]
    assert rows == [(pytest.approx(float(value), rel=1e-15),)] * 4


def test_variables_of_the_caller_are_visible_and_not_retained(cluster):
    connection = connect_package(cluster)
    value = pandas.DataFrame({"id": [7]})
    reference = weakref.ref(value)
    connection.execute("SELECT 1")
    del value
    assert reference() is None
    method = pandas.DataFrame({"id": [8]})  # noqa: F841
    assert connection.execute("FROM method").fetchall() == connection.sql("FROM method").fetchall() == [(8,)]


def test_decimal_in_data_frame(cluster):
    limits = pandas.DataFrame({"weight_kg": [Decimal("5E+2")]})  # noqa: F841
    assert connect_package(cluster).execute("FROM limits").fetchall() == [(500,)]


def test_parameter_without_the_package():
    """Runs in a process of its own, because any load of the extension corrects this one."""
    program = f"""import decimal, duckdb
connection = duckdb.connect(config={{"allow_unsigned_extensions": True}})
connection.load_extension("{EXTENSION_PATH}")
print(connection.execute("SELECT ?::INTEGER", [decimal.Decimal("5E+2")]).fetchone()[0])"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "500\n"


@pytest.mark.parametrize("text", ["5E+2", "-1.25E+7", "3E+20", "9E+37", "1E+38", "1E+258", "1E-258", "12.5"])
def test_every_other_conversion(cluster, text):
    connection, value = connect_package(cluster), Decimal(text)
    connection.register("limits", pandas.DataFrame({"weight_kg": [None, value]}))
    connection.create_function("get_limit", lambda: value, [], "DOUBLE")
    rows = [
        connection.execute("SELECT max(weight_kg)::DOUBLE FROM limits").fetchone(),
        connection.sql("SELECT 1").select(duckdb.ConstantExpression(value).cast("DOUBLE")).fetchone(),
        connection.values([value]).project("col0::DOUBLE").fetchone(),
        connection.execute("SELECT get_limit()").fetchone(),
    ]
    assert rows == [(pytest.approx(float(value), rel=1e-15, abs=0),)] * 4


def test_data_frame_with_mixed_exponents_on_several_threads(cluster):
    limits = pandas.DataFrame({"weight_kg": [Decimal("0.25")] * 130_000 + [Decimal("5E+2")] * 1000})  # noqa: F841
    assert connect_package(cluster).execute("SELECT sum(weight_kg) FROM limits").fetchall() == [(532_500,)]


def test_other_callers_get_the_exponent(cluster):
    connection, value = connect_package(cluster), Decimal("5E+2")
    assert value.as_tuple() == Decimal.as_tuple(value) == operator.methodcaller("as_tuple")(value) == (0, (5,), 2)
    connection.create_function("get_exponent", lambda: value.as_tuple().exponent, [], "INTEGER")
    assert connection.execute("SELECT get_exponent(), ?", [value]).fetchall() == [(2, 500)]
