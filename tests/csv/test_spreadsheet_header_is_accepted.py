"""Headers that spreadsheets write are valid CSV and need no option."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


def check_load(cluster, path, header):
    path.write_bytes(f"{header}\r\nAcme,12\r\nBeta,7\r\n".encode())
    table_name = generate_table_name()
    cluster.run_command("load", table_name, path, "--create")
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY ALL") == [("Acme", 12), ("Beta", 7)]


@pytest.mark.parametrize(
    "header",
    ['\ufeff"Consignee, short",weight', 'consignee,"weight\n(kg)"'],
    ids=["byte_order_mark_before_quoted_comma", "line_break_in_cell"],
)
def test_header_is_accepted(cluster, tmp_path, header):
    check_load(cluster, tmp_path / "export.csv", header)


@pytest.mark.parametrize("header", ['"Consignee, short",weight', "\ufeffconsignee,weight"])
def test_header_control(cluster, tmp_path, header):
    check_load(cluster, tmp_path / "export.csv", header)
