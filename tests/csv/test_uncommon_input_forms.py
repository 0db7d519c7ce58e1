"""Parameters, variables and files of less common forms must keep their values (A1, D2, C9)."""

import gzip
from decimal import Decimal

import numpy
import pytest

from harness.tables import generate_table_name

ROWS = [(Decimal("5E+2"),)]


@pytest.mark.parametrize(
    "rows", [numpy.array(ROWS, dtype=object), dict(enumerate(ROWS)).values(), ROWS], ids=["array", "values", "control"]
)
def test_decimal_in_other_containers(small_cluster, rows):
    with small_cluster.connect_client() as connection:
        assert connection.executemany("SELECT ?", rows).fetchall() == [(500,)]


@pytest.mark.parametrize("value", ["INTERVAL 1 DAY", "1"], ids=["interval", "control"])
def test_variable_of_union_type(small_cluster, value):
    connection = small_cluster.connect().execute(f"SET VARIABLE step = union_value(days := {value})")
    assert connection.execute("SELECT union_tag(getvariable('step'))").fetchall() == [("days",)]


@pytest.mark.parametrize("name", ["ROUTES.CSV.GZ", "routes.csv.gz"], ids=["upper_case", "control"])
def test_compressed_suffix(small_cluster, tmp_path, name):
    (tmp_path / name).write_bytes(gzip.compress(b"id,city\n1,Oslo\n"))
    small_cluster.run_command("load", generate_table_name(), tmp_path / name, "--create")


@pytest.mark.parametrize("encoding", ["ascii", "utf-16-be", "utf-16-le"], ids=["ascii", "big_endian", "control"])
def test_utf_16_option_loads_all_rows_or_fails(small_cluster, tmp_path, encoding):
    path, table_name = tmp_path / "routes.csv", generate_table_name()
    path.write_text("id,city\n1,Oslo\n2,Bern\n", encoding=encoding)
    if (
        small_cluster.run_command("load", table_name, path, "--create", "--encoding", "utf-16", check=False).returncode
        == 0
    ):
        assert small_cluster.connect().execute(f"FROM wh.{table_name}").fetchall() == [(1, "Oslo"), (2, "Bern")]


@pytest.mark.parametrize("condition", ["a.day = b.day", "a.day::DATE = b.day::DATE"], ids=["text", "control"])
def test_two_files_joined_on_month_names(small_cluster, tmp_path, condition):
    table_name = generate_table_name()
    small_cluster.create_table(table_name, "SELECT DATE '2024-03-14' AS day, 7 AS kg")
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("day,id\n14 Mar 2024,1\n02 Apr 2024,2\n")
    files = f"'{tmp_path}/a.csv' a JOIN '{tmp_path}/b.csv' b ON {condition}"
    sql = f"SELECT b.id, kg FROM {files} JOIN wh.{table_name} t ON t.day = a.day::DATE"
    assert small_cluster.connect().execute(sql).fetchall() == [(1, 7)]
