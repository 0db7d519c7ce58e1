"""The views that `suggest --apply` creates must fit in --budget-percent of the table."""

import json
import time

import pytest

from harness.cluster import connect_plain_duckdb

BATCH_ROW_COUNT = 1_100_000
BATCH_COUNT = 3


def measure_view_percent(cluster, status_sql):
    """Loads three batches, repeats a filtered query, and returns the size of the applied views in percent."""
    for index in range(BATCH_COUNT):
        path = cluster.directory / "batch.parquet"
        connect_plain_duckdb(threads=1).execute(
            f"""COPY (SELECT i AS id, hash(i) AS tracking_code, CASE WHEN {status_sql} THEN 'in_transit'
                ELSE 'delivered' END AS status
                FROM range({index * BATCH_ROW_COUNT}, {(index + 1) * BATCH_ROW_COUNT}) AS t(i)) TO '{path}'"""
        )
        cluster.run_command("load", "shipments", path, "--create", "--memory-limit", "1GB")
    client = cluster.connect()
    for remainder in range(5):
        client.execute(
            f"SELECT id FROM wh.shipments WHERE status = 'in_transit' AND tracking_code % 9973 = {remainder}"
        ).fetchall()
    time.sleep(6)  # The query history is stored every 5 s.
    print(cluster.run_command("materialized-view", "suggest", "--budget-percent", 5, "--apply").stdout)
    views = json.loads(cluster.run_command("materialized-view", "list").stdout)
    return sum(100 * view["byte_count"] / view["table_byte_count"] for view in views)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")


def test_filter_that_selects_the_latest_batch(cluster):
    assert measure_view_percent(cluster, f"i >= {(BATCH_COUNT - 1) * BATCH_ROW_COUNT}") <= 5


def test_filter_that_selects_rows_of_every_batch_control(cluster):
    assert measure_view_percent(cluster, f"i % {BATCH_COUNT} = 0") <= 5
