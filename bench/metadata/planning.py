"""Measures the coordinator's time to plan and start scans of a table with 250,000 segments."""

import argparse
import json
import statistics
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import duckdb

from bench.metadata.run import Measurements, get_config_option, run_benchmark, run_storage_services
from bench.testbed import get_cpu_seconds, get_peak_resident_mib
from harness.cluster import BINARY_PATH, LocalCluster

# The segments have no objects, so a query that reads a column ends when its first task does.
QUERIES = {
    "all segments": "SELECT column_1, sum(column_3) FROM wh.facts GROUP BY ALL",
    "all segments, join": "SELECT sum(column_3) FROM wh.facts JOIN range(50000) plan(column_1) USING (column_1)",
    "10,000 segments": "SELECT sum(column_3) FROM wh.facts WHERE column_2 BETWEEN 5000 AND 14999",
    "top 10": "SELECT column_1 FROM wh.facts ORDER BY column_2 DESC LIMIT 10",
    "count and maximum": "SELECT count(*), max(column_3) FROM wh.facts",
}


def measure_query(client: duckdb.DuckDBPyConnection, coordinator_pid: int, sql: str) -> Measurements:
    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds([coordinator_pid])
    try:
        client.execute(sql).fetchall()
    except duckdb.Error as error:
        if "OBJECT_NOT_FOUND" not in str(error):
            raise
    result = {
        "latency_ms": 1000 * (time.monotonic() - start_time),
        "coordinator_cpu_ms": 1000 * (get_cpu_seconds([coordinator_pid]) - start_cpu_seconds),
    }
    history_sql = "SELECT arg_max(critical_path, started_at) FROM splitplan_query_history()"
    return result | {"planning_ms": client.execute(history_sql).fetchall()[0][0]["planning_microseconds"] / 1000}


def measure_binary(cluster: LocalCluster, binary_path: Path, query_name: str, repeat_count: int) -> None:
    with ExitStack() as stack:
        coordinator = stack.enter_context(subprocess.Popen([binary_path, "coordinator", get_config_option(cluster)]))
        stack.callback(coordinator.terminate)
        client = stack.enter_context(cluster.connect_client(threads=1))
        first, *repeats = (measure_query(client, coordinator.pid, QUERIES[query_name]) for _ in range(1 + repeat_count))
        report = {
            "query": query_name,
            "binary": str(binary_path),
            "first": {name: round(value, 1) for name, value in first.items()},
            "median": {name: round(statistics.median(repeat[name] for repeat in repeats), 1) for name in first},
            "peak_mib": round(get_peak_resident_mib(coordinator.pid)),
        }
        print(json.dumps(report), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segment-count", type=int, default=250_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--queries", nargs="+", choices=QUERIES, default=QUERIES)
    parser.add_argument("--binaries", nargs="+", type=Path, default=[BINARY_PATH], help="coordinators to alternate")
    arguments = parser.parse_args()
    with run_storage_services() as cluster:
        run_benchmark(cluster, "tree", f"--segments={arguments.segment_count}")
        for query_name in arguments.queries:
            for binary_path in arguments.binaries:
                measure_binary(cluster, binary_path, query_name, arguments.repeat_count)


if __name__ == "__main__":
    main()
