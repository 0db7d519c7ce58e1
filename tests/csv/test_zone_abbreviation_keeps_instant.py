"""A timestamp with a time zone abbreviation, as strftime's %Z prints it, must keep its instant or be refused."""

from datetime import UTC, datetime

import pytest
import pytz

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse


def check_round_trip(cluster, path, zone_name, instant):
    text = instant.astimezone(pytz.timezone(zone_name)).strftime("%Y-%m-%d %H:%M:%S %Z")
    path.write_text(f"shipment,delivered_at\nfirst,{text}\n")
    table_name = generate_table_name()
    if load_or_refuse(cluster, table_name, path):
        stored_text = fetch_rows_in_utc(cluster, f"SELECT delivered_at::VARCHAR FROM wh.{table_name}")[0][0]
        assert stored_text in (text, instant.strftime("%Y-%m-%d %H:%M:%S+00"))


@pytest.mark.parametrize(
    ("zone_name", "month"),
    [("Europe/London", 7), ("America/Halifax", 1), ("America/St_Johns", 1), ("America/Regina", 7), ("Africa/Tunis", 7)],
    ids=["BST", "AST", "NST", "CST_in_summer", "CET_in_summer"],
)
def test_abbreviation_keeps_instant(cluster, tmp_path, zone_name, month):
    check_round_trip(cluster, tmp_path / "scans.csv", zone_name, datetime(2026, month, 2, 12, tzinfo=UTC))


@pytest.mark.parametrize("zone_name", ["Europe/London", "Europe/Berlin", "America/New_York"])
def test_abbreviation_control(cluster, tmp_path, zone_name):
    check_round_trip(cluster, tmp_path / "scans.csv", zone_name, datetime(2026, 1, 2, 12, tzinfo=UTC))
