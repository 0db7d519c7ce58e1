"""One of --date-format and --timestamp-format gives the other type only its order of day and month (L9, L10)."""

from datetime import date, datetime

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


def check_load(cluster, path, row, *options):
    path.write_text(f"day,due\n{row}\n")
    table_name = generate_table_name()
    result = cluster.run_command("load", table_name, path, "--create", *options, check=False)
    assert result.returncode == 0, result.stderr
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name}") == [(date(2026, 3, 4), datetime(2026, 3, 4, 10))]


@pytest.mark.parametrize(
    ("row", "option"),
    [
        ("2026-Mar-04,2026-03-04 10:00:00", "--date-format=%Y-%b-%d"),
        ("2026-03-04,2026-Mar-04 10:00:00", "--timestamp-format=%Y-%b-%d %H:%M:%S"),
    ],
    ids=["date_format", "timestamp_format"],
)
def test_format_with_month_name_keeps_iso_column(small_cluster, tmp_path, row, option):
    check_load(small_cluster, tmp_path / "input.csv", row, option)


def test_date_format_resolves_ambiguous_timestamps(small_cluster, tmp_path):
    check_load(small_cluster, tmp_path / "input.csv", "04/03/2026,04/03/2026 10:00", "--date-format=%d/%m/%Y")


def test_order_holds_if_time_precedes_date(small_cluster, tmp_path):
    option = "--timestamp-format=%H:%M %m.%d.%Y"
    check_load(small_cluster, tmp_path / "input.csv", "03.04.2026,10:00 03.04.2026", option)


def test_both_formats_control(small_cluster, tmp_path):
    options = ("--date-format=%Y-%b-%d", "--timestamp-format=%Y-%m-%d %H:%M:%S")
    check_load(small_cluster, tmp_path / "input.csv", "2026-Mar-04,2026-03-04 10:00:00", *options)
