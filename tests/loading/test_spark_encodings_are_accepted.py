"""`load` reads the valid Parquet files that Spark writes with its documented options."""

from decimal import Decimal
from pathlib import Path

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/spark"


def check_load(cluster, file_name):
    table_name = generate_table_name()
    cluster.run_command("load", table_name, FIXTURE_DIRECTORY / file_name, "--create")
    assert fetch_rows_in_utc(cluster, f"SELECT count(*), sum(amount) FROM wh.{table_name}") == [
        (100, Decimal("6187.50"))
    ]


@pytest.mark.parametrize("file_name", ["amounts_lz4.parquet", "amounts_v2.parquet"])
def test_file_is_loaded(cluster, file_name):
    check_load(cluster, file_name)


def test_default_file_is_loaded_control(cluster):
    check_load(cluster, "amounts_default.parquet")
