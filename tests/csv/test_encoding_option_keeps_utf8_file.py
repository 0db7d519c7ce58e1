"""The option that `load` advises for one file must not alter the text of the load's UTF-8 files (L3, L10)."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse


def check_names(cluster, directory, second_encoding, must_succeed=False):
    """The files have a title, so that a byte-order mark does not become part of a column's name."""
    (directory / "1.csv").write_text("Customers\nid,name\n1,Müller\n", encoding="windows-1252")
    (directory / "2.csv").write_text("Customers\nid,name\n2,Müller\n", encoding=second_encoding)
    table_name, pattern = generate_table_name(), directory / "*.csv"
    result = cluster.run_command("load", table_name, pattern, "--create", "--skip-rows", 1, check=False)
    assert "--encoding windows-1252" in result.stderr
    if load_or_refuse(cluster, table_name, pattern, "--skip-rows", 1, "--encoding", "windows-1252") or must_succeed:
        assert fetch_rows_in_utc(cluster, f"SELECT name FROM wh.{table_name} ORDER BY id") == [("Müller",), ("Müller",)]


@pytest.mark.parametrize("second_encoding", ["utf-8", "utf-8-sig"])
def test_utf8_file_beside_windows_file(small_cluster, tmp_path, second_encoding):
    check_names(small_cluster, tmp_path, second_encoding)


@pytest.mark.parametrize("second_encoding", ["windows-1252", "utf-16"])
def test_other_encodings_control(small_cluster, tmp_path, second_encoding):
    check_names(small_cluster, tmp_path, second_encoding, must_succeed=True)
