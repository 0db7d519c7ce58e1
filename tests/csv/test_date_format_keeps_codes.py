"""A format for one temporal type must not make `load --create` store a column of codes as the other type."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

FORMATS = {
    "date_format": ("14/03/2026", ("--date-format", "%d/%m/%Y")),
    "timestamp_format": ("14/03/2026 10:00", ("--timestamp-format", "%d/%m/%Y %H:%M")),
    "control": ("2026-03-14", ()),
}


@pytest.mark.parametrize("format_name", FORMATS)
@pytest.mark.parametrize("codes", [["100234-1-2", "100235-1-3"], ["4711 1 12", "4712 1 13"]], ids=["dashes", "spaces"])
def test_codes_are_stored_exactly(small_cluster, tmp_path, codes, format_name):
    shipped, options = FORMATS[format_name]
    table_name, path = generate_table_name(), tmp_path / "parts.csv"
    path.write_text("code,shipped\n" + "".join(f"{code},{shipped}\n" for code in codes))
    small_cluster.run_command("load", table_name, path, "--create", *options)
    assert fetch_rows_in_utc(small_cluster, f"SELECT code FROM wh.{table_name} ORDER BY code") == [
        (code,) for code in codes
    ]
