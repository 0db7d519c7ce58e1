"""The copy or merge of a segment must work if narrow rows precede wide rows in one row group."""

import pytest

from harness.cluster import connect_plain_duckdb
from harness.configuration import start_small_cluster
from harness.queries import fetch_rows

NARROW_ROW_COUNT = 16_384
WIDE_ROW_COUNT = 2048
WIDE_ROW_BYTES = 140_000


def load_documents(start_cluster, has_wide_rows_first=False):
    """`id` numbers the narrow rows first. Returns the cluster."""
    cluster = start_small_cluster(start_cluster)
    path = cluster.directory / "documents.parquet"
    row_count = NARROW_ROW_COUNT + WIDE_ROW_COUNT
    id_sql = f"{row_count - 1} - i" if has_wide_rows_first else "i"
    body_sql = f"CASE WHEN id < {NARROW_ROW_COUNT} THEN 'x' ELSE repeat('y', {WIDE_ROW_BYTES}) END"
    rows_sql = f"SELECT {id_sql} AS id, {body_sql} AS body FROM range({row_count}) t(i)"
    with connect_plain_duckdb(threads=1, memory_limit="4GB", max_temp_directory_size="1GB") as connection:
        connection.execute(f"COPY ({rows_sql}) TO '{path}' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    cluster.run_command("load", "documents", path, "--create", "--memory-limit", "2GB", "--threads", 1)
    return cluster


def run_operation(cluster, operation):
    deleted_row_count = 12_288 if operation == "correction" else 1
    cluster.run_command("load", "documents", "--replace-where", f"id < {deleted_row_count}")
    if operation != "correction":
        cluster.run_command(operation, "documents")
    expected_row_count = NARROW_ROW_COUNT + WIDE_ROW_COUNT - deleted_row_count
    assert fetch_rows(cluster, "SELECT count(*) FROM wh.documents") == [(expected_row_count,)]


@pytest.mark.parametrize("operation", ["correction", "files", "compact"])
def test_wide_rows_after_narrow_rows(start_cluster, operation):
    run_operation(load_documents(start_cluster), operation)


@pytest.mark.parametrize("operation", ["correction", "files", "compact"])
def test_wide_rows_before_narrow_rows_control(start_cluster, operation):
    run_operation(load_documents(start_cluster, has_wide_rows_first=True), operation)
