"""--thousands-separator must not delete a character that is not followed by exactly three digits."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, generate_table_name, load_or_refuse

EUROPEAN_OPTIONS = ("--decimal-separator", ",", "--thousands-separator", ".")


def test_new_table_keeps_coordinates_with_decimal_point(cluster, tmp_path):
    path = tmp_path / "depots.csv"
    path.write_text("depot;rent;latitude\nBerlin;1.234,5;52.52001\nMunich;980,25;48.13743\n")
    table_name = generate_table_name()
    if load_or_refuse(cluster, table_name, path, *EUROPEAN_OPTIONS):
        rows = fetch_rows_in_utc(cluster, f"SELECT latitude::VARCHAR FROM wh.{table_name} ORDER BY depot")
        assert rows == [("52.52001",), ("48.13743",)]


@pytest.mark.parametrize(
    ("text", "options"),
    [("3.1415", EUROPEAN_OPTIONS), ("1234.567", EUROPEAN_OPTIONS), ("12,3456", ("--thousands-separator", ","))],
)
def test_append_refuses_misplaced_separator(cluster, tmp_path, text, options):
    path = tmp_path / "rates.csv"
    path.write_text(f"route;rate\nnorth;{text}\n")
    table_name = create_empty_table(cluster, {"route": "VARCHAR", "rate": "DECIMAL(18,4)"})
    if load_or_refuse(cluster, table_name, path, *options):
        assert float(fetch_rows_in_utc(cluster, f"SELECT rate FROM wh.{table_name}")[0][0]) == float(
            text.replace(",", ".")
        )


def test_thousands_separator_control(cluster, tmp_path):
    path = tmp_path / "rates.csv"
    table_name = create_empty_table(cluster, {"route": "VARCHAR", "rate": "DECIMAL(18,4)"})
    path.write_text("route;rate\nnorth;3.14\n")
    assert not load_or_refuse(cluster, table_name, path, *EUROPEAN_OPTIONS)
    path.write_text("route;rate\nnorth;1.234,5\n")
    assert load_or_refuse(cluster, table_name, path, *EUROPEAN_OPTIONS)
    assert float(fetch_rows_in_utc(cluster, f"SELECT rate FROM wh.{table_name}")[0][0]) == 1234.5
