"""A cheap query overtakes long ones, also after another user has run expensive queries of its shape."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import connect_warehouse, wait_until
from harness.processes import get_cpu_seconds

COST = "levenshtein(repeat(i::VARCHAR, 10), repeat((i + 7)::VARCHAR, 10))"
QUERY = f"SELECT sum({COST}) FROM wh.items WHERE k < {{}}"
LONG_QUERY_COUNT = 6


def run_long_query(connection):
    with contextlib.suppress(duckdb.InterruptException):
        connection.execute(QUERY.format(999)).fetchall()


@pytest.mark.parametrize(
    "disabled_passes",
    [
        pytest.param("", id="history"),
        pytest.param("hash_plan_shape", id="control"),
    ],
)
def test_cheap_query_overtakes_expensive_ones_of_its_shape(start_cluster, disabled_passes):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
    cluster.create_table("items", "SELECT i, i % 1000 AS k FROM range(200000) r(i)", "--cluster-by", "k")
    (worker_pid,) = cluster.list_pids("worker")
    tokens = [cluster.create_token(f"user{index}") for index in range(LONG_QUERY_COUNT)]
    connections = [connect_warehouse(cluster.endpoint, token, threads=1) for token in tokens]
    client = cluster.connect_client(threads=1).execute(f"SET splitplan_disabled_passes = '{disabled_passes}'")
    start_cpu_seconds = get_cpu_seconds(worker_pid)
    run_long_query(connections[0])
    long_cpu_seconds = get_cpu_seconds(worker_pid) - start_cpu_seconds
    with ThreadPoolExecutor(LONG_QUERY_COUNT) as executor:
        futures = [executor.submit(run_long_query, connection) for connection in connections]
        wait_until(lambda: get_cpu_seconds(worker_pid) > start_cpu_seconds + 1.5 * long_cpu_seconds)
        client.execute(QUERY.format(2)).fetchall()
        finished_count = sum(future.done() for future in futures)
        for connection in connections:
            connection.interrupt()
    assert finished_count < LONG_QUERY_COUNT // 2
