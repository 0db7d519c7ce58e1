"""A binary field of a struct must be decoded or refused for a VARCHAR field, and never stored as escapes (L3)."""

import pytest

from harness.cluster import connect_plain_duckdb
from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, load_or_refuse

pytestmark = pytest.mark.shares_cluster


def check_name(cluster, directory, other_type):
    table_name = create_empty_table(cluster, {"receipt": f"STRUCT(signer VARCHAR, signature {other_type})"})
    path = directory / "receipts.parquet"
    receipt = f"{{'signer': encode('Zoë O''Neil'), 'signature': '7'::{other_type}}}"
    connect_plain_duckdb().execute(f"COPY (SELECT {receipt} AS receipt) TO '{path}'")
    if load_or_refuse(cluster, table_name, path):
        assert fetch_rows_in_utc(cluster, f"SELECT receipt.signer FROM wh.{table_name}") == [("Zoë O'Neil",)]


def test_struct_with_blob_field(small_cluster, tmp_path):
    check_name(small_cluster, tmp_path, "BLOB")


def test_struct_without_blob_field_control(small_cluster, tmp_path):
    check_name(small_cluster, tmp_path, "INTEGER")
