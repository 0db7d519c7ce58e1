"""A Parquet decimal with more digits than its declared precision must be stored exactly, or refused (L3).

Polars writes such a file for `list.sum()` of a Decimal(4, 2) column, and both Polars and pyarrow read its true value.
"""

import struct
from decimal import Decimal

import pytest

from harness.cluster import connect_plain_duckdb
from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse

pytestmark = pytest.mark.shares_cluster


def check_amount(cluster, directory, cents):
    """Returns True if the load of one DECIMAL(4,2) with the INT32 value `cents` was acknowledged."""
    table_name, path = generate_table_name(), directory / "totals.parquet"
    connect_plain_duckdb().execute(f"COPY (SELECT 87.65::DECIMAL(4,2) AS total) TO '{path}' (COMPRESSION uncompressed)")
    content, placeholder = path.read_bytes(), struct.pack("<i", 8765)
    assert placeholder in content
    path.write_bytes(content.replace(placeholder, struct.pack("<i", cents)))
    is_loaded = load_or_refuse(cluster, table_name, path)
    if is_loaded:
        assert fetch_rows_in_utc(cluster, f"SELECT total FROM wh.{table_name}") == [(Decimal(cents) / 100,)]
    return is_loaded


def test_value_above_precision(small_cluster, tmp_path):
    check_amount(small_cluster, tmp_path, 89_991)


def test_value_within_precision_control(small_cluster, tmp_path):
    assert check_amount(small_cluster, tmp_path, 9_999)


NESTINGS = {
    "plain": "{}",
    "list": "[NULL, {}]",
    "struct": "{{'note': 'a', 'items': [[{}], [], NULL]}}",
    "map": "MAP {{'a': {}, 'b': NULL}}",
}
# Each is a literal, the format and value of its physical bytes, the last valid value and the first invalid one.
TYPE_LIMITS = [
    ("87.65::DECIMAL(4,2)", "<i", 8765, -9999, -10_000),
    ("876.54::DECIMAL(5,2)", "<i", 87_654, 99_999, 100_000),
    ("876.54::DECIMAL(12,2)", "<q", 87_654, 10**12 - 1, 10**12),
    ("876.54::DECIMAL(20,2)", ">16s", (87_654).to_bytes(16), (10**20 - 1).to_bytes(16), (10**20).to_bytes(16)),
    ("(-101)::TINYINT", "<i", -101, 127, 128),
    ("201::UTINYINT", "<i", 201, 255, -1),
    ("8765::SMALLINT", "<i", 8765, -32_768, -32_769),
    ("8765::USMALLINT", "<i", 8765, 65_535, 65_536),
    ("DATE '1993-12-31'", "<i", 8765, 1 - 2**31, -(2**31)),
    ("TIME '00:00:08.765'", "<q", 8_765_000, 86_400_000_000, 86_400_000_001),
    ("TIMESTAMP_NS '1970-01-01 00:00:08.765'", "<q", 8_765_000_000, 1 - 2**63, -(2**63)),
]


@pytest.mark.parametrize("nesting", NESTINGS)
@pytest.mark.parametrize("limits", TYPE_LIMITS, ids=[limits[0] for limits in TYPE_LIMITS])
def test_physical_values_at_type_limits(small_cluster, tmp_path, limits, nesting):
    literal, value_format, placeholder, valid_value, invalid_value = limits
    path = tmp_path / "values.parquet"
    value_sql = NESTINGS[nesting].format(literal)
    query = f"SELECT i % 2 = 0 AS is_even, if(i = 4999, {value_sql}, NULL) AS total FROM range(5000) t(i)"
    options = "COMPRESSION uncompressed, ROW_GROUP_SIZE 2048, DICTIONARY_SIZE_LIMIT 0"
    connect_plain_duckdb().execute(f"COPY ({query}) TO '{path}' ({options})")
    content, placeholder_bytes = path.read_bytes(), struct.pack(value_format, placeholder)
    assert placeholder_bytes in content
    path.write_bytes(content.replace(placeholder_bytes, struct.pack(value_format, valid_value)))
    assert load_or_refuse(small_cluster, generate_table_name(), path)
    path.write_bytes(content.replace(placeholder_bytes, struct.pack(value_format, invalid_value)))
    message = small_cluster.run_command("load", generate_table_name(), path, "--create", check=False).stderr
    assert f"INVALID_INPUT: file '{path}': column 'total' has the physical value" in message
