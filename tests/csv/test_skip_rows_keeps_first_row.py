"""--skip-rows must not drop a data row if the title has a line break within quotes."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, generate_table_name, load_or_refuse

ROWS = "Acme,Lyon,bulk\nBeta,Ulm,box\n"


def check_new_table(cluster, path, title, skipped_row_count):
    path.write_text(f"{title},,\n,,\nconsignee,city,kind\n{ROWS}")
    table_name = generate_table_name()
    if load_or_refuse(cluster, table_name, path, "--skip-rows", skipped_row_count):
        assert fetch_rows_in_utc(cluster, f"SELECT count(*) FROM wh.{table_name}") == [(2,)]


@pytest.mark.parametrize("skipped_row_count", [2, 3], ids=["spreadsheet_rows", "lines"])
def test_new_table_keeps_first_row(cluster, tmp_path, skipped_row_count):
    check_new_table(cluster, tmp_path / "report.csv", '"Consignees\nMarch"', skipped_row_count)


def test_append_without_header_keeps_first_row(cluster, tmp_path):
    path = tmp_path / "report.csv"
    path.write_text(f'"Consignees\nMarch",,\n{ROWS}')
    table_name = create_empty_table(cluster, dict.fromkeys(["consignee", "city", "kind"], "VARCHAR"))
    if load_or_refuse(cluster, table_name, path, "--skip-rows", 2, "--no-header", "--delimiter", ","):
        assert fetch_rows_in_utc(cluster, f"SELECT count(*) FROM wh.{table_name}") == [(2,)]


def test_skip_rows_control(cluster, tmp_path):
    check_new_table(cluster, tmp_path / "report.csv", '"Consignees March"', 2)
