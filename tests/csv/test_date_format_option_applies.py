"""--date-format must also apply to dates that are appended to a TIMESTAMP column."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, load_or_refuse


def check_append(cluster, path, column_type, text, date_format):
    path.write_text(f"shipment,shipped_at\nfirst,{text}\n")
    table_name = create_empty_table(cluster, {"shipment": "VARCHAR", "shipped_at": column_type})
    if load_or_refuse(cluster, table_name, path, "--date-format", date_format):
        assert fetch_rows_in_utc(cluster, f"SELECT shipped_at::DATE::VARCHAR FROM wh.{table_name}") == [("2026-03-04",)]


@pytest.mark.parametrize(("text", "date_format"), [("03.04.2026", "%m.%d.%Y"), ("2026-04-03", "%Y-%d-%m")])
def test_timestamp_column_follows_date_format(cluster, tmp_path, text, date_format):
    check_append(cluster, tmp_path / "batch.csv", "TIMESTAMP", text, date_format)


def test_date_format_control(cluster, tmp_path):
    check_append(cluster, tmp_path / "batch.csv", "DATE", "03.04.2026", "%m.%d.%Y")
