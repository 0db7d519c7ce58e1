"""Compares `splitplan gateway` with the Python client, and measures the memory of its connections."""

import argparse
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir
from pathlib import Path
from typing import Any

import psutil

from harness.cluster import connect_plain_duckdb, run_cluster
from harness.gateway import Gateway, run_gateway

SHIPMENTS_SQL = """
    SELECT i AS shipment_id, (hash(i) % 150000)::INTEGER AS route_id,
        (hash(-i) % 99999 / 100)::DECIMAL(10, 2) AS charge_usd,
        TIMESTAMP '2026-10-01' + INTERVAL (i) SECOND AS shipped_at, 'code-' || i AS tracking_code
    FROM range(2000000) AS numbers(i)
"""
PLAN_SQL = "SELECT i * 3 AS route_id, 'region-' || i % 7 AS region FROM range(50000) AS numbers(i)"
JOIN_SQL = (
    "SELECT region, sum(charge_usd) FROM wh.shipments JOIN 'plan.csv' USING (route_id) WHERE route_id < ? GROUP BY 1"
)
SMALL_QUERIES = {
    "local": "SELECT ? + 1",
    "lookup": "SELECT count(*), sum(charge_usd) FROM wh.shipments WHERE route_id = ?",
    "file_join": JOIN_SQL,
}
LARGE_QUERY = "FROM wh.shipments"


def time_alternately(functions: dict[str, Callable[[], object]], repeat_count: int) -> dict[str, list[float]]:
    """Returns the seconds of each call but the first, which fills the caches."""
    seconds: dict[str, list[float]] = {name: [] for name in functions}
    for _ in range(repeat_count + 1):
        for name, function in functions.items():
            start_time = time.perf_counter()
            function()
            seconds[name].append(time.perf_counter() - start_time)
    return {name: values[1:] for name, values in seconds.items()}


def measure_latency(python_client: Any, connection: Any, sql: str) -> dict[str, object]:
    functions = {
        "python": lambda: python_client.execute(sql, [3000]).fetchall(),
        "psycopg": lambda: connection.execute(sql.replace("?", "%s"), [3000]).fetchall(),
        "untyped_integer": lambda: connection.execute(sql.replace("?", "%s"), ["3000"], prepare=False).fetchall(),
        "untyped_fraction": lambda: connection.execute(sql.replace("?", "%s"), ["3000.0"], prepare=False).fetchall(),
    }
    if sorted(functions["python"]()) != sorted(functions["psycopg"]()):
        raise RuntimeError(f"the clients disagree on sql={sql}")
    return {
        name: {"median_ms": round(1000 * statistics.median(values), 2), "p99_ms": round(1000 * sorted(values)[494], 2)}
        for name, values in time_alternately(functions, 500).items()
    }


def measure_throughput(python_client: Any, connection: Any) -> dict[str, list[int]]:
    functions = {
        "python": lambda: python_client.execute(LARGE_QUERY).fetchall(),
        "psycopg_text": lambda: connection.execute(LARGE_QUERY).fetchall(),
        "psycopg_binary": lambda: connection.execute(LARGE_QUERY, binary=True).fetchall(),
        "libpq_without_conversion": lambda: connection.execute(LARGE_QUERY),
    }
    row_count = len(functions["python"]())
    return {
        name: [round(row_count / value) for value in values] for name, values in time_alternately(functions, 3).items()
    }


def measure_connections(gateway: Gateway, connection_count: int) -> dict[str, object]:
    process = psutil.Process(gateway.process.pid)
    initial_bytes = process.memory_info().rss
    figures: dict[str, object] = {}

    def record_usage(name: str) -> None:
        megabytes = (process.memory_info().rss - initial_bytes) / connection_count / 1e6
        figures[name] = {"megabytes_each": round(megabytes, 1), "thread_count": process.num_threads()}

    with ExitStack() as stack, ThreadPoolExecutor(16) as executor:
        start_time = time.perf_counter()
        connections = [stack.enter_context(gateway.connect()) for _ in range(connection_count)]
        figures["connect_ms"] = round(1000 * (time.perf_counter() - start_time) / connection_count, 1)
        record_usage("connected")
        for name, sql in [
            ("after_join", JOIN_SQL.replace("?", "150000")),
            ("after_browsing", "FROM information_schema.columns"),
        ]:
            results = executor.map(
                lambda connection, text: connection.execute(text).fetchall(), connections, [sql] * connection_count
            )
            if len({frozenset(rows) for rows in results}) != 1:
                raise RuntimeError(f"the connections disagree on sql={sql}")
            record_usage(name)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=400)
    parser.add_argument("--only-latency", action="store_true")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        chdir(directory),
        run_cluster(
            Path(directory) / "cluster", "--workers", 2, "--worker-threads", 2, "--worker-memory", "1GiB"
        ) as cluster,
    ):
        cluster.load_query("shipments", SHIPMENTS_SQL, "--create", "--cluster-by", "route_id")
        connect_plain_duckdb().execute(f"COPY ({PLAN_SQL}) TO 'plan.csv'")
        with run_gateway(cluster, "--files", directory) as gateway, gateway.connect() as connection:
            python_client = cluster.connect_client(uses_result_cache=True)
            for name, sql in SMALL_QUERIES.items():
                print(name, json.dumps(measure_latency(python_client, connection, sql)), flush=True)
            if arguments.only_latency:
                return
            print("rows_per_second", json.dumps(measure_throughput(python_client, connection)), flush=True)
        with run_gateway(cluster, "--files", directory) as gateway:
            print("connections", json.dumps(measure_connections(gateway, arguments.connections)))


if __name__ == "__main__":
    main()
