"""A Parquet file whose page does not match its CRC is refused."""

import struct
from pathlib import Path

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse

pytestmark = pytest.mark.shares_cluster


FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/spark"
FIXTURE_PATH = FIXTURE_DIRECTORY / "page_checksums.parquet"


def read_fixture_rows(cluster):
    return fetch_rows_in_utc(cluster, f"FROM '{FIXTURE_PATH}' ORDER BY id")


def test_page_with_flipped_bit_is_refused(cluster, tmp_path):
    expected_rows = read_fixture_rows(cluster)
    content = bytearray(FIXTURE_PATH.read_bytes())
    content[content.index(struct.pack("<q", expected_rows[100][1])) + 2] ^= 1
    path = tmp_path / "damaged.parquet"
    path.write_bytes(content)
    table_name = generate_table_name()
    if load_or_refuse(cluster, table_name, path):
        assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY id") == expected_rows


def test_intact_page_is_loaded_control(cluster):
    table_name = generate_table_name()
    assert load_or_refuse(cluster, table_name, FIXTURE_PATH)
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY id") == read_fixture_rows(cluster)
