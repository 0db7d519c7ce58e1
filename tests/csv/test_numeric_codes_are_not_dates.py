"""Identifiers of three numbers, such as order-line-package, keep their text in a new table."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse


@pytest.mark.parametrize(
    "codes",
    [
        ["100234-1-1", "100234-1-2", "100235-2-1"],
        ["48213/1/1", "48213/1/2", "48214/2/1"],
        ["4711 1 12", "4712 2 3", "4713 1 1"],
        ["4711/1/12", "4712/2/3", "4713/1/1"],
        ["4711-1-2", "4711-1-3", "4711-10-12"],
        pytest.param(["100234-1-1", "100234-1-2", "100235-13-1"], id="control"),
    ],
)
@pytest.mark.parametrize("first_field", ["north", "2026/03/14"])
def test_codes_are_stored_exactly(small_cluster, tmp_path, codes, first_field):
    table_name, path = generate_table_name(), tmp_path / "packages.csv"
    path.write_text("note,package_id\n" + "".join(f"{first_field},{code}\n" for code in codes))
    if load_or_refuse(small_cluster, table_name, path):
        rows = fetch_rows_in_utc(small_cluster, f"SELECT package_id::VARCHAR FROM wh.{table_name}")
        assert sorted(code for (code,) in rows) == sorted(codes)


def test_unpadded_dates_and_distant_years_remain_dates_control(small_cluster, tmp_path):
    table_name, path = generate_table_name(), tmp_path / "contracts.csv"
    path.write_text("start_date,end_date\n2026-3-4,9999-12-31\n1999-12-1,0001-01-01\n9999-1-1,\n")
    small_cluster.run_command("load", table_name, path, "--create")
    sql = f"SELECT DISTINCT typeof(start_date), typeof(end_date) FROM wh.{table_name}"
    assert fetch_rows_in_utc(small_cluster, sql) == [("DATE", "DATE")]
