"""A Parquet number that is appended to a column of another numeric type keeps its value, or is refused."""

from decimal import Decimal

import pytest

from harness.cluster import connect_plain_duckdb
from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, load_or_refuse

pytestmark = pytest.mark.shares_cluster


def append_number(cluster, tmp_path, text, file_type, column_type):
    """Returns the stored value as it prints, or None if the load is refused."""
    table_name = create_empty_table(cluster, {"amount": column_type})
    path = tmp_path / "batch.parquet"
    connect_plain_duckdb().execute(f"COPY (SELECT '{text}'::{file_type} AS amount) TO '{path}'")
    assert Decimal(fetch_rows_in_utc(cluster, f"SELECT amount::VARCHAR FROM '{path}'")[0][0]) == Decimal(text)
    if not load_or_refuse(cluster, table_name, path):
        return None
    return Decimal(fetch_rows_in_utc(cluster, f"SELECT amount::VARCHAR FROM wh.{table_name}")[0][0])


@pytest.mark.parametrize(
    ("text", "file_type", "column_type"),
    [
        ("4.35", "DOUBLE", "DECIMAL(38,18)"),
        ("1234.5", "FLOAT", "DECIMAL(18,6)"),
        ("686126.25", "FLOAT", "DECIMAL(18,2)"),
        ("5.94", "DECIMAL(38,18)", "DOUBLE"),
        ("285433.04", "DECIMAL(18,2)", "FLOAT"),
    ],
)
def test_number_is_kept_or_refused(cluster, tmp_path, text, file_type, column_type):
    assert append_number(cluster, tmp_path, text, file_type, column_type) in (None, Decimal(text))


@pytest.mark.parametrize(
    ("text", "file_type", "column_type"),
    [("4.35", "VARCHAR", "DECIMAL(38,18)"), ("4.35", "DOUBLE", "DECIMAL(18,2)"), ("5.94", "DECIMAL(18,2)", "DOUBLE")],
)
def test_number_is_kept_control(cluster, tmp_path, text, file_type, column_type):
    assert append_number(cluster, tmp_path, text, file_type, column_type) == Decimal(text)
