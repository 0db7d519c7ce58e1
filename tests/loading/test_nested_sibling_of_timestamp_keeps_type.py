"""A list or struct beside a nanosecond or INT96 field of a Parquet struct must keep its type."""

from datetime import UTC, datetime

import polars
import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def check_load(cluster, path, time_unit, tags):
    scan_type = polars.Struct({"scanned_at": polars.Datetime(time_unit, "UTC"), "tags": polars.List(polars.String)})
    scan = {"scanned_at": datetime(2026, 3, 1, tzinfo=UTC), "tags": tags}
    polars.DataFrame({"scan": polars.Series([scan], dtype=scan_type)}).write_parquet(path)
    table_name = generate_table_name()
    cluster.run_command("load", table_name, path, "--create")
    assert fetch_rows_in_utc(cluster, f"SELECT typeof(scan.tags), scan.tags FROM wh.{table_name}") == [
        ("VARCHAR[]", tags)
    ]


@pytest.mark.parametrize("tags", [["fragile"], None])
def test_list_beside_nanosecond_timestamp(cluster, tmp_path, tags):
    check_load(cluster, tmp_path / "scans.parquet", "ns", tags)


def test_list_beside_timestamp_control(cluster, tmp_path):
    check_load(cluster, tmp_path / "scans.parquet", "us", ["fragile"])
