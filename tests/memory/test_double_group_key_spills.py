"""A grouping by text and a DOUBLE must spill, as one by text and an integer does (I3)."""

import pytest

from harness.cluster import connect_plain_duckdb, manage_clusters

ROWS_SQL = "SELECT i AS id, md5(i::VARCHAR) AS digest, i / 7 AS weight, [i % 3] AS stops FROM range(1500000) r(i)"
DISTINCT_SQL = "SELECT count(*), sum(hash(shipment)) FROM (SELECT DISTINCT digest, {} FROM {}) shipment"


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 2, "--worker-threads", 1, "--worker-memory", "512MiB")
        cluster.create_table("shipments", ROWS_SQL)
        yield cluster


@pytest.mark.parametrize("column", ["weight", "stops", pytest.param("id", id="control")])
def test_distinct_rows(warehouse, column):
    oracle = connect_plain_duckdb(threads=1, memory_limit="400MiB", temp_directory=str(warehouse.directory / "oracle"))
    expected_rows = oracle.execute(DISTINCT_SQL.format(column, f"'{warehouse.directory}/shipments.parquet'")).fetchall()
    assert warehouse.connect().execute(DISTINCT_SQL.format(column, "wh.shipments")).fetchall() == expected_rows
