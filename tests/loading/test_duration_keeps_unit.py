"""Parquet stores an Arrow duration as INT64, and its unit in the file's ARROW:schema metadata."""

import datetime

import polars
import pytest

from harness.queries import fetch_rows
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def check_loads(cluster, directory, time_units):
    """Loads one hour in each of time_units. Every load must be refused, or all must store the same value."""
    table_name, committed_count = generate_table_name(), 0
    for index, time_unit in enumerate(time_units):
        path = directory / f"transit_{index}.parquet"
        polars.DataFrame(
            {"transit": [datetime.timedelta(hours=1)]}, schema={"transit": polars.Duration(time_unit)}
        ).write_parquet(path)
        committed_count += cluster.run_command("load", table_name, path, "--create", check=False).returncode == 0
    if committed_count > 0:
        distinct_rows = fetch_rows(cluster, f"SELECT DISTINCT transit FROM wh.{table_name} ORDER BY ALL")
        assert len(distinct_rows) == 1, distinct_rows


def test_equal_durations_stay_equal(cluster, tmp_path):
    check_loads(cluster, tmp_path, ["ms", "us", "ns"])


def test_equal_durations_stay_equal_control(cluster, tmp_path):
    check_loads(cluster, tmp_path, ["us", "us", "us"])
