"""A valid CSV file must be read exactly, wherever the reader's ranges of 8,000,000 bytes begin."""

import csv
import json

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

RANGE_BYTES = 8_000_000
TAIL_ROW_COUNT = 100_000


def write_shipments(path, line_end, consignee, row_offset):
    """Writes a row with consignee at byte row_offset. Returns the rows that Python's reader finds."""
    lines = [f"consignee,shipment_id,city{line_end}", f'"Firm, Ltd",1,Berlin{line_end}']
    byte_count = sum(map(len, lines))
    while byte_count < row_offset - 100:
        lines.append(f"Firm {len(lines)},{len(lines)},Berlin{line_end}")
        byte_count += len(lines[-1])
    lines.append(f"Firm,{len(lines)},".ljust(row_offset - byte_count - len(line_end), "z") + line_end)
    lines.append(f'"{consignee}",{len(lines)},Lyon{line_end}')
    for _ in range(TAIL_ROW_COUNT):
        lines.append(f"Firm {len(lines)},{len(lines)},Porto{line_end}")
    path.write_bytes("".join(lines).encode())
    with path.open(newline="") as file:
        rows = [row for row in csv.reader(file, strict=True) if row]
    return [(row[0], int(row[1]), row[2]) for row in rows[1:]]


def check_load(cluster, path, expected_rows):
    table_name = generate_table_name()
    result = cluster.run_command("load", table_name, path, "--create", "--memory-limit", "2GB")
    assert json.loads(result.stdout)["row_count"] == len(expected_rows)
    assert set(fetch_rows_in_utc(cluster, f"FROM wh.{table_name}")) - set(expected_rows) == set()


def check_query(cluster, path, expected_rows):
    table_name = generate_table_name()
    cluster.create_table(table_name, "SELECT range AS shipment_id FROM range(500000)")
    sql = f"SELECT count(*) FROM wh.{table_name} JOIN '{path}' USING (shipment_id)"
    assert fetch_rows_in_utc(cluster, sql) == [(len(expected_rows),)]


@pytest.mark.parametrize("check", [check_load, check_query])
def test_spreadsheet_line_break_after_boundary_keeps_later_rows(cluster, tmp_path, check):
    """Spreadsheets end rows with CRLF and write a line break within a cell as LF."""
    path = tmp_path / "shipments.csv"
    check(cluster, path, write_shipments(path, "\r\n", "Acme\nDock 4", RANGE_BYTES + 1))


def test_leading_line_break_after_boundary_keeps_value(cluster, tmp_path):
    path = tmp_path / "shipments.csv"
    check_load(cluster, path, write_shipments(path, "\n", "\nAcme", RANGE_BYTES + 3))


def test_malformed_row_after_boundary_is_refused(cluster, tmp_path):
    path = tmp_path / "shipments.csv"
    write_shipments(path, "\n", "Acme", RANGE_BYTES + 2)
    path.write_bytes(path.read_bytes().replace(b'"Acme",', b"Acme, Inc,"))
    result = cluster.run_command("load", generate_table_name(), path, "--create", "--memory-limit", "2GB", check=False)
    assert "INVALID_INPUT" in result.stderr, result.stdout


def test_address_across_boundary_is_not_refused(cluster, tmp_path):
    path = tmp_path / "shipments.csv"
    address = "Acme\nMain Street 1, Floor 2, Lyon\nFrance"
    check_load(cluster, path, write_shipments(path, "\n", address, RANGE_BYTES - 3))


@pytest.mark.parametrize("check", [check_load, check_query])
def test_range_boundary_control(cluster, tmp_path, check):
    path = tmp_path / "shipments.csv"
    check(cluster, path, write_shipments(path, "\r\n", "Acme\nDock 4", RANGE_BYTES + 2))
