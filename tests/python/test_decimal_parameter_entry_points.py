"""The wrapper of `execute` must keep the magnitude of Decimal parameters, and hide no data frame (A4, C6)."""

from decimal import Decimal

import duckdb
import pandas
import pytest

import splitplan
from harness.cluster import EXTENSION_PATH

pytestmark = pytest.mark.shares_cluster


@pytest.fixture
def connection(small_cluster):
    with splitplan.connect(small_cluster.endpoint, small_cluster.token, extension_path=EXTENSION_PATH) as connection:
        yield connection


def insert_limit(connection, make_iterable):
    connection.execute("CREATE TABLE limits (weight_kg DOUBLE)")
    connection.executemany("INSERT INTO limits VALUES (?)", make_iterable([(Decimal("5E+2"),)]))
    return connection.execute("FROM limits").fetchall()


def test_iterator_of_parameters(connection):
    assert insert_limit(connection, iter) == [(500,)]


def test_list_of_parameters_control(connection):
    assert insert_limit(connection, list) == [(500,)]


def test_module_function(connection):
    assert duckdb.execute("SELECT ?", [Decimal("5E+2")], connection=connection).fetchall() == [(500,)]


def read_outer_frame(connection, name):
    return connection.execute("SET python_scan_all_frames = true").execute(f"FROM {name}").fetchall()


def test_outer_frame_named_like_variable_of_wrapper(connection):
    keywords = pandas.DataFrame({"id": [7]})  # noqa: F841
    assert read_outer_frame(connection, "keywords") == [(7,)]


def test_outer_frame_control(connection):
    routes = pandas.DataFrame({"id": [7]})  # noqa: F841
    assert read_outer_frame(connection, "routes") == [(7,)]
