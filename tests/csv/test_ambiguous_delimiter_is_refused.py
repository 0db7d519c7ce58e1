"""A file whose header has a comma must be split at its real delimiter, or refused (L3, L9)."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse


def load_rows(cluster, directory, text, *options):
    """Returns None if the load is refused."""
    table_name, path = generate_table_name(), directory / "rows.csv"
    path.write_text(text)
    if load_or_refuse(cluster, table_name, path, *options):
        return fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY ALL")
    return None


@pytest.mark.parametrize("delimiter", [";", "\t"])
def test_unit_after_comma_in_header(small_cluster, tmp_path, delimiter):
    text = "id;weight, kg\n1;2,05\n2;3,75\n".replace(";", delimiter)
    assert load_rows(small_cluster, tmp_path, text, "--decimal-separator", ",") in (None, [(1, 2.05), (2, 3.75)])


def test_names_with_comma(small_cluster, tmp_path):
    text = "Name, Vorname;Betrag\nKurz, Eva;7\nMeier, Hans;5\n"
    assert load_rows(small_cluster, tmp_path, text) in (None, [("Kurz, Eva", 7), ("Meier, Hans", 5)])


def test_header_without_comma_control(small_cluster, tmp_path):
    text = "id;weight kg\n1;2,05\n2;3,75\n"
    assert load_rows(small_cluster, tmp_path, text, "--decimal-separator", ",") == [(1, 2.05), (2, 3.75)]
