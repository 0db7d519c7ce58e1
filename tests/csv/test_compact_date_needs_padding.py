"""A format without separators must not read a value that lacks a leading zero as another date or time."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, load_or_refuse

CASES = [
    # column_type, option, format, padded_text, unpadded_text, expected_text
    ("DATE", "--date-format", "%m%d%y", "010126", "10126", "2026-01-01"),
    ("DATE", "--date-format", "%d%m%y", "030126", "30126", "2026-01-03"),
    ("TIMESTAMP", "--timestamp-format", "%Y%m%d %H%M", "20260301 0130", "20260301 130", "2026-03-01 01:30:00"),
    ("TIMESTAMP", "--timestamp-format", "%Y%m%d %H%M%S", "20260301 011500", "20260301 11500", "2026-03-01 01:15:00"),
]
PARAMETER_NAMES = "column_type, option, text_format, padded_text, unpadded_text, expected_text"


def load_value(cluster, path, column_type, text, *options):
    """Returns the stored value as text, or None if the load was refused."""
    table_name = create_empty_table(cluster, {"route": "VARCHAR", "shipped": column_type})
    path.write_text(f"route,shipped\nnorth,{text}\n")
    if not load_or_refuse(cluster, table_name, path, *options):
        return None
    return fetch_rows_in_utc(cluster, f"SELECT shipped::VARCHAR FROM wh.{table_name}")[0][0]


@pytest.mark.parametrize(PARAMETER_NAMES, CASES)
def test_unpadded_value_is_exact_or_refused(
    small_cluster, tmp_path, column_type, option, text_format, padded_text, unpadded_text, expected_text
):
    stored_text = load_value(small_cluster, tmp_path / "in.csv", column_type, unpadded_text, option, text_format)
    assert stored_text in (None, expected_text)


@pytest.mark.parametrize(PARAMETER_NAMES, CASES)
def test_control_padded_value(
    small_cluster, tmp_path, column_type, option, text_format, padded_text, unpadded_text, expected_text
):
    assert (
        load_value(small_cluster, tmp_path / "in.csv", column_type, padded_text, option, text_format) == expected_text
    )


@pytest.mark.parametrize(
    ("text_format", "text", "expected_text"),
    [
        ("%Y%m%d %H%M%z", "20260301 0130+0100", "2026-03-01 00:30:00"),
        ("%Y%m%d %H%M%z", "20260301 130+0100", None),
        ("%H%M %d/%m/%Y", " 0130  1/3/2026 ", "2026-03-01 01:30:00"),
        ("%H%M %d/%m/%Y", "130 1/3/2026", None),
        ("%Y%m%d%H%M%S%f", "202603010130005", "2026-03-01 01:30:00.5"),
        ("%Y%m%d%H%M%S", "2026030113000", None),
        ("%Y-%m-%d %H%M%S%g", "2026-03-01 013000123", "2026-03-01 01:30:00.123"),
        ("%Y-%m-%d %H%M%S%g", "2026-03-01 13000123", None),
        ("%d %b %Y %H%M%z", "01 Mar 2026 0130-01:00", "2026-03-01 02:30:00"),
        ("%d %b %Y %H%M%z", "01 Mar 2026 130+0000", None),
        ("%a %Y%m%d %I%M%S.%f %p %Z", "Sun 20260301 013000.5 PM Europe/Berlin", "2026-03-01 12:30:00.5"),
        ("%b%d%y", "Mar0126", "2026-03-01 00:00:00"),
        ("%b%d%y", "Mar126", None),
        ("%Y%j", "2026060", "2026-03-01 00:00:00"),
        ("%Y年%m月%d日 %H%M", "2026年3月1日 0130", "2026-03-01 01:30:00"),
        ("%Y%m%d", "infinity", "infinity"),
    ],
)
def test_only_adjacent_numbers_need_padding(small_cluster, tmp_path, text_format, text, expected_text):
    table_name, path = create_empty_table(small_cluster, {"shipped": "TIMESTAMPTZ"}), tmp_path / "in.csv"
    path.write_text(f"shipped\n{text}\n")
    result = small_cluster.run_command("load", table_name, path, "--timestamp-format", text_format, check=False)
    assert result.returncode == 0 if expected_text else "leading zeros" in result.stderr, result.stderr
    rows = fetch_rows_in_utc(small_cluster, f"SELECT timezone('UTC', shipped)::VARCHAR FROM wh.{table_name}")
    assert rows == ([(expected_text,)] if expected_text else [])


def test_invalid_format_is_named(small_cluster, tmp_path):
    table_name, path = create_empty_table(small_cluster, {"shipped": "DATE"}), tmp_path / "in.csv"
    path.write_text("shipped\n20260301\n")
    result = small_cluster.run_command("load", table_name, path, "--date-format", "%Q%m", check=False)
    assert result.stderr.startswith("INVALID_INPUT: format '%Q%m' is invalid")
