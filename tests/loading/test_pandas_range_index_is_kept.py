"""A named pandas index must be loaded or refused, also if the file has it only in its metadata (L3)."""

import json

import pytest

from harness.cluster import connect_plain_duckdb, quote_literal
from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def load_orders(cluster, directory, index_name):
    """Loads what pandas writes for a frame whose RangeIndex has `index_name`. Returns the rows, or None if refused."""
    table_name, path = generate_table_name(), directory / "orders.parquet"
    metadata = {
        "index_columns": [{"kind": "range", "name": index_name, "start": 1001, "stop": 1004, "step": 1}],
        "columns": [{"name": "amount", "field_name": "amount", "pandas_type": "int64", "numpy_type": "int64"}],
        "pandas_version": "3.0.6",
    }
    options = f"KV_METADATA {{pandas: {quote_literal(json.dumps(metadata))}}}"
    connect_plain_duckdb().execute(f"COPY (SELECT unnest([10, 55, 20])::BIGINT AS amount) TO '{path}' ({options})")
    result = cluster.run_command("load", table_name, path, "--create", check=False)
    if result.returncode != 0:
        assert "INVALID_INPUT" in result.stderr or "UNSUPPORTED" in result.stderr, result.stderr
        return None
    return [set(row) for row in fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY amount")]


def test_named_range_index(small_cluster, tmp_path):
    assert load_orders(small_cluster, tmp_path, "order_id") in (None, [{1001, 10}, {1003, 20}, {1002, 55}])


def test_unnamed_range_index_control(small_cluster, tmp_path):
    assert load_orders(small_cluster, tmp_path, None) == [{10}, {20}, {55}]


@pytest.mark.parametrize(
    ("metadata", "expected_error"),
    [
        ({"columns": [{"field_name": "value", "pandas_type": "timedelta64"}]}, "column 'value' has a duration"),
        ({"columns": [{"field_name": "value", "pandas_type": "time"}]}, None),
        ({"index_columns": [{"kind": "range", "name": "id", "start": 9, "stop": 8, "step": -2}]}, "the index 'id'"),
        ({"index_columns": [{"kind": "range", "name": "id", "start": 0, "stop": 5, "step": 1}]}, None),
        ({"index_columns": ["value", {"name": "id", "start": 0, "stop": 0, "step": 0}], "columns": 3}, None),
        ("not an object", None),
    ],
)
def test_only_metadata_that_holds_data_is_refused(small_cluster, tmp_path, metadata, expected_error):
    path, options = tmp_path / "times.parquet", f"KV_METADATA {{pandas: {quote_literal(json.dumps(metadata))}}}"
    connect_plain_duckdb().execute(f"COPY (SELECT TIME '01:00:00' AS value) TO '{path}' ({options})")
    result = small_cluster.run_command("load", generate_table_name(), path, "--create", check=False)
    assert expected_error in result.stderr if expected_error else result.returncode == 0, result.stderr
