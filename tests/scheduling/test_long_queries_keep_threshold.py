"""I4, I13: a short query overtakes the long queries that arrived before it."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import connect_warehouse
from harness.processes import get_cpu_seconds

LONG_QUERY = "SELECT sum(levenshtein(repeat(i::VARCHAR, 150), repeat((i + 77777)::VARCHAR, 150))) FROM wh.large"
SHORT_QUERY = "SELECT k, sum(v) FROM wh.small WHERE v > 5 GROUP BY k"
# Needs about 70 ms. random() prevents cached results.
MEDIUM_QUERY = "SELECT i % 10, sum(i) FROM wh.large WHERE md5((i + random())::VARCHAR) > '1' GROUP BY ALL"
ARRIVAL_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 30
# The worker's CPU time during one short query, so a busy machine does not raise it.
MAX_CPU_SECONDS = 12


def run_long_query(connection):
    with contextlib.suppress(duckdb.Error):
        connection.execute(LONG_QUERY).fetchall()


def check_query_after_long_queries(start_cluster, long_query_count, sql):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
    cluster.create_table("large", "SELECT i FROM range(200000) r(i)")
    cluster.create_table("small", "SELECT i % 10 AS k, i AS v FROM range(1000) r(i)")
    (worker_pid,) = cluster.list_pids("worker")
    tokens = [cluster.create_token(f"user{index}") for index in range(long_query_count)]
    connections = [connect_warehouse(cluster.endpoint, token, threads=1) for token in tokens]
    client = cluster.connect_client(threads=1)
    for connection in [client, *connections]:
        connection.execute("SET enable_progress_bar = false")
    client.execute(f"SET splitplan_statement_timeout_seconds = {TIMEOUT_SECONDS}")
    client.execute(sql).fetchall()
    outcomes = []
    with ThreadPoolExecutor(long_query_count) as executor:
        try:
            for connection in connections:
                executor.submit(run_long_query, connection)
                time.sleep(ARRIVAL_INTERVAL_SECONDS)
            end_time = time.monotonic() + 10
            while time.monotonic() < end_time:
                start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(worker_pid)
                error = None
                try:
                    client.execute(sql).fetchall()
                except duckdb.Error as caught_error:
                    error = str(caught_error)[:100]
                cpu_seconds = get_cpu_seconds(worker_pid) - start_cpu_seconds
                outcomes.append((round(cpu_seconds, 2), round(time.monotonic() - start_time, 2), error))
                time.sleep(1)
        finally:
            for connection in connections:
                connection.interrupt()
    print(f"(cpu_seconds, elapsed_seconds, error)={outcomes}")
    assert all(cpu_seconds < MAX_CPU_SECONDS and error is None for cpu_seconds, _, error in outcomes)


@pytest.mark.parametrize("long_query_count", [80, pytest.param(20, id="control")])
def test_short_query_after_long_queries(start_cluster, long_query_count):
    check_query_after_long_queries(start_cluster, long_query_count, SHORT_QUERY)


def test_medium_query_after_long_queries(start_cluster):
    check_query_after_long_queries(start_cluster, 80, MEDIUM_QUERY)
