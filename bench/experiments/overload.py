"""Measures throughput and retries through one slow coordinator that sees hundreds of workers. See journal/overload.md.

Each worker process is registered under many names. The coordinator has one core, and is paused periodically.
"""

import argparse
import json
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psutil

from bench.testbed import restrict_cores
from harness.catalog import run_etcdctl
from harness.cluster import LocalCluster, run_cluster
from harness.metrics import fetch_metrics

NAME_COUNT = 860
SEGMENT_ROW_COUNT = 1000
# Enough segments to use most relays. With a task for every name, the workers exhaust the threads of one machine.
ROW_COUNT = 64 * SEGMENT_ROW_COUNT


def register_worker_names(cluster: LocalCluster, process_count: int) -> None:
    for index in range(process_count, NAME_COUNT):
        config_path = cluster.data_directory / f"worker-{index % process_count}" / "config.json"
        name, address = f"alias-{index}", json.loads(config_path.read_text())["internal_address"]
        node_record = f"\x0a{len(name):c}{name}\x12{len(address):c}{address}"  # NodeRecord in protobuf's wire format.
        assert run_etcdctl(cluster, "catalog-0", "put", f"workers/{name}", node_record) == "OK"


def run_queries(connection: duckdb.DuckDBPyConnection, query_count: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    for _ in range(query_count):
        try:
            rows = connection.execute("SELECT sum(n) FROM wh.numbers").fetchall()
        except duckdb.Error:
            counts["failed"] += 1
        else:
            assert rows == [(ROW_COUNT * (ROW_COUNT - 1) // 2,)]
            counts["finished"] += 1
    return counts


def measure_load(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    (description,) = (process for process in cluster.processes if process["role"] == "coordinator")
    coordinator = psutil.Process(description["pid"])
    with cluster.connect_client(threads=1) as connection, ThreadPoolExecutor(arguments.session_count) as executor:
        run_queries(connection, 5)
        start_time = time.monotonic()
        sessions = [
            executor.submit(run_queries, connection.cursor(), arguments.queries_per_session)
            for _ in range(arguments.session_count)
        ]
        while not all(session.done() for session in sessions):
            coordinator.suspend()
            time.sleep(arguments.pause_seconds)
            coordinator.resume()
            time.sleep(arguments.run_seconds)
        print(
            f"seconds={time.monotonic() - start_time:.1f}", sum((session.result() for session in sessions), Counter())
        )
    print(f"coordinator_cpu_seconds={sum(coordinator.cpu_times()[:2]):.1f}")
    print({name: value for name, value in fetch_metrics(description["metrics_address"]).items() if "retries" in name})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--process-count", type=int, default=32)
    parser.add_argument("--session-count", type=int, default=62)
    parser.add_argument("--queries-per-session", type=int, default=2)
    parser.add_argument("--pause-seconds", type=float, default=0.3)
    parser.add_argument("--run-seconds", type=float, default=0.03)
    arguments = parser.parse_args()
    coordinator_core, *worker_cores = sorted(os.sched_getaffinity(0))
    is_loaded = arguments.data_directory.exists()
    up_arguments = ("--workers", arguments.process_count, "--worker-threads", 1, "--worker-memory", "3GiB")
    with restrict_cores(set(worker_cores)), run_cluster(arguments.data_directory, *up_arguments) as cluster:
        if not is_loaded:
            sql = f"SELECT range AS n FROM range({ROW_COUNT})"
            cluster.load_query("numbers", sql, "--create", "--partition-by", f"n // {SEGMENT_ROW_COUNT}")
            register_worker_names(cluster, arguments.process_count)
        cluster.kill_process("coordinator-0")
        with restrict_cores({coordinator_core}):
            cluster.start_processes()
        measure_load(cluster, arguments)


if __name__ == "__main__":
    main()
