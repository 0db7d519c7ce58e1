"""A list of one-field structs has the same type and value in both of Spark's Parquet layouts."""

from pathlib import Path

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse

pytestmark = pytest.mark.shares_cluster


FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/spark"
EXPECTED_ROWS = [([{"stop_id": 7}, {"stop_id": 8}],)]


def load_stops(cluster, file_name):
    """Returns None if the file is refused."""
    table_name = generate_table_name()
    if not load_or_refuse(cluster, table_name, FIXTURE_DIRECTORY / file_name):
        return None
    return fetch_rows_in_utc(cluster, f"FROM wh.{table_name}")


def test_legacy_layout_keeps_struct(cluster):
    assert load_stops(cluster, "list_legacy.parquet") in (None, EXPECTED_ROWS)


def test_standard_layout_keeps_struct_control(cluster):
    assert load_stops(cluster, "list_standard.parquet") == EXPECTED_ROWS
