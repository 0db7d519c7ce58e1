"""A file that two delimiters split evenly must be split at the true one or refused, also if neither is a comma."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse

DELIMITER_PAIRS = [(";", "|"), ("\t", "|"), ("\t", ";")]


def load_lanes(cluster, path, delimiter, inner_separator):
    """Returns the stored rows, or None if the load was refused, and the expected rows."""
    expected_rows = [("north", f"HAM{inner_separator}RTM"), ("south", f"GOA{inner_separator}VLC")]
    lines = [("route", f"origin{inner_separator}destination"), *expected_rows]
    path.write_text("".join(delimiter.join(line) + "\n" for line in lines))
    table_name = generate_table_name()
    if not load_or_refuse(cluster, table_name, path):
        return None, expected_rows
    return fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY 1"), expected_rows


@pytest.mark.parametrize(("delimiter", "inner_separator"), DELIMITER_PAIRS)
def test_ambiguous_delimiter_is_exact_or_refused(small_cluster, tmp_path, delimiter, inner_separator):
    rows, expected_rows = load_lanes(small_cluster, tmp_path / "in.csv", delimiter, inner_separator)
    assert rows in (None, expected_rows)


@pytest.mark.parametrize("delimiter", [";", "\t"])
def test_control_inner_separator_is_no_delimiter(small_cluster, tmp_path, delimiter):
    rows, expected_rows = load_lanes(small_cluster, tmp_path / "in.csv", delimiter, "/")
    assert rows == expected_rows
