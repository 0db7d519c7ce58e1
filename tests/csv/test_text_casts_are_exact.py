"""`load` must refuse CSV text that DuckDB's cast to the column's type accepts but changes."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, generate_table_name, load_or_refuse

OFFSET_FORMAT = ("--timestamp-format", "%d/%m/%Y %H:%M %z")
NANOSECOND_OFFSET_FORMAT = ("--timestamp-format", "%d/%m/%Y %H:%M:%S.%n %z")


def append_text(cluster, path, column_type, text, options=()):
    """Returns the stored value as text, or None if the load was refused."""
    path.write_text(f"shipment,measure\nfirst,{text}\n")
    table_name = create_empty_table(cluster, {"shipment": "VARCHAR", "measure": column_type})
    if not load_or_refuse(cluster, table_name, path, *options):
        return None
    return fetch_rows_in_utc(cluster, f"SELECT measure::VARCHAR FROM wh.{table_name}")[0][0]


@pytest.mark.parametrize(
    ("column_type", "text", "options", "exact_text"),
    [
        ("DECIMAL(9,2)", "1.121526654E7", (), None),
        ("DECIMAL(4,2)", "1.9958E+2", (), None),
        ("DECIMAL(9,2)", "0.0000000301e+8", (), "3.01"),
        ("DECIMAL(9,2)", "0.00000000093E+9", (), "0.93"),
        ("BIGINT", " - ", (), None),
        ("DECIMAL(9,2)", " -   ", (), None),
        ("TIME", "12:30:45:123", (), "12:30:45.123"),
        ("TIMESTAMP", "21/02/2026 10:00 +0200", OFFSET_FORMAT, None),
        ("TIMESTAMPTZ", "21/02/2026 10:00:00.123456789 +0200", NANOSECOND_OFFSET_FORMAT, None),
    ],
)
def test_append_is_exact_or_refused(cluster, tmp_path, column_type, text, options, exact_text):
    assert append_text(cluster, tmp_path / "batch.csv", column_type, text, options) in (None, exact_text)


@pytest.mark.parametrize(
    "codes", [["F", "NO"], ["F", "T"] * 60_000 + ["N", "Y"]], ids=["sampled_codes", "codes_after_sample"]
)
def test_new_table_keeps_distinct_codes(cluster, tmp_path, codes):
    path = tmp_path / "codes.csv"
    path.write_text("shipment,code\n" + "".join(f"s{index},{code}\n" for index, code in enumerate(codes)))
    table_name = generate_table_name()
    if load_or_refuse(cluster, table_name, path):
        assert fetch_rows_in_utc(cluster, f"SELECT count(DISTINCT code) FROM wh.{table_name}") == [(len(set(codes)),)]


@pytest.mark.parametrize(
    ("column_type", "text", "stored_text"),
    [
        ("DECIMAL(9,2)", "11215266.54", None),
        ("DECIMAL(9,2)", "3.01e+0", "3.01"),
        ("BIGINT", "-", None),
        ("TIME", "12:30:45.123", "12:30:45.123"),
        ("TIMESTAMP", "2026-02-21 10:00:00+02", None),
        ("TIMESTAMPTZ", "2026-02-21 10:00:00.123456789+02", None),
    ],
)
def test_text_casts_control(cluster, tmp_path, column_type, text, stored_text):
    assert append_text(cluster, tmp_path / "batch.csv", column_type, text) == stored_text
