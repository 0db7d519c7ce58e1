"""A view's expression must be analyzed in about the time that a query with the same expression takes."""

import os
import signal

from harness.configuration import start_small_cluster
from harness.queries import fetch_rows

TIMEOUT_SECONDS = 30


def check_view_creation(start_cluster, nesting_depth):
    cluster = start_small_cluster(start_cluster)
    cluster.create_table("parcels", "SELECT i AS id, i % 3 AS depot, [i] AS weights FROM range(100) t(i)")
    expression = "id"
    for index in range(nesting_depth):
        expression = f"list_transform(weights, lambda x{index}: x{index} + {expression})[1]"
    query = f"SELECT depot, count(*) FROM {{}} WHERE {expression} = 0 GROUP BY depot"
    assert fetch_rows(cluster, query.format("wh.parcels")) == [(0, 1)]
    try:
        cluster.run_command(
            "materialized-view", "create", "v", "--query", query.format("parcels"), timeout=TIMEOUT_SECONDS
        )
    finally:
        os.kill(cluster.list_pids("coordinator")[0], signal.SIGKILL)  # A running analysis would delay `cluster down`.


def test_view_creation_ends(start_cluster):
    check_view_creation(start_cluster, nesting_depth=40)


def test_view_creation_ends_control(start_cluster):
    check_view_creation(start_cluster, nesting_depth=10)
