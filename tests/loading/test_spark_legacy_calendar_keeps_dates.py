"""Dates that Spark wrote in its legacy calendar are stored as Spark reads them, or refused."""

from pathlib import Path

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse

pytestmark = pytest.mark.shares_cluster


FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/spark"
EXPECTED_ROWS = [
    ("0001-01-01", "0001-01-01 00:00:00"),
    ("1500-03-01", "1500-03-01 12:00:00"),
    ("2026-03-01", "2026-03-01 12:00:00"),
]


def load_dates(cluster, file_name):
    """Returns None if the file is refused."""
    table_name = generate_table_name()
    if not load_or_refuse(cluster, table_name, FIXTURE_DIRECTORY / file_name):
        return None
    return fetch_rows_in_utc(cluster, f"SELECT d::VARCHAR, ts::TIMESTAMP::VARCHAR FROM wh.{table_name} ORDER BY id")


def test_legacy_calendar_keeps_dates(cluster):
    assert load_dates(cluster, "dates_legacy.parquet") in (None, EXPECTED_ROWS)


def test_proleptic_calendar_keeps_dates_control(cluster):
    assert load_dates(cluster, "dates_corrected.parquet") == EXPECTED_ROWS
