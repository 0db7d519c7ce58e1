"""Measures the CPU time, calls and connections of each freight query on many single-thread workers of one machine.

Each worker holds three small segments, so the number of tasks is that of a large data set but their work is not.
"""

import argparse
import json
import time
from collections import Counter
from pathlib import Path

import psutil

from bench.freight.dataset import FreightDataset
from bench.freight.workload import Request, list_queries
from bench.reference import ReferenceDatabase
from harness.cluster import LocalCluster, get_last_query, run_cluster
from harness.connections import count_called_workers
from harness.metrics import fetch_metrics
from harness.results import assert_results_equal, fetch_result

SEGMENTS_PER_WORKER = 3
SEGMENT_ROW_COUNT = 50_000
METHOD_NAMES = ("RunTasks", "RelayTasks", "FetchBatches", "ReleaseQueries", "Probe")


def load_tables(cluster: LocalCluster, dataset: FreightDataset) -> None:
    layouts = {
        "shipments": ("--partition-by", f"shipment_id // {SEGMENT_ROW_COUNT}", "--cluster-by", "route_id"),
        "claims": ("--partition-by", f"claim_id // {SEGMENT_ROW_COUNT}"),
    }
    for name, paths in dataset.generate_tables().items():
        cluster.load_files(name, *paths, "--create", *layouts.get(name, ()))


def read_cpu_times(cluster: LocalCluster) -> Counter[str]:
    milliseconds: Counter[str] = Counter()
    for process in cluster.processes:
        times = psutil.Process(process["pid"]).cpu_times()
        milliseconds[f"{process['role']}_ms"] += round(1000 * (times.user + times.system))
    return milliseconds


def fetch_call_counts(cluster: LocalCluster) -> Counter[str]:
    counts: Counter[str] = Counter()
    for process in cluster.processes:
        metrics = fetch_metrics(process["metrics_address"]) if process["role"] == "worker" else {}
        for name in METHOD_NAMES:
            counts[name] += int(metrics.get(f'splitplan_calls_total{{code="OK",method="{name}"}}', 0))
    return counts


def measure_queries(cluster: LocalCluster, dataset: FreightDataset, repeat_count: int) -> None:
    reference = ReferenceDatabase(dataset)
    names = ("coordinator_ms", "worker_ms", *METHOD_NAMES, "task_count", "retry_count", "cpu_microseconds", "wall_ms")
    print("query", *names, sep="\t")
    with cluster.connect_client(threads=2) as connection:
        for query in list_queries():
            request = Request(query, dataset.generate_route_plan(0), dataset.generate_daily_plan(day_count=4))
            expected = reference.compute_result(request, dataset.row_count)
            assert_results_equal(fetch_result(connection, request.render_sql()), expected)
            totals: Counter[str] = Counter()
            totals.subtract(fetch_call_counts(cluster) + read_cpu_times(cluster))
            start_time = time.monotonic()
            for _ in range(repeat_count):
                assert_results_equal(fetch_result(connection, request.render_sql()), expected)
                totals.update({name: value for name, value in get_last_query(connection).items() if name in names})
            totals["wall_ms"] = round(1000 * (time.monotonic() - start_time))
            totals.update(read_cpu_times(cluster) + fetch_call_counts(cluster))
            print(query.name, *(f"{totals[name] / repeat_count:.1f}" for name in names), sep="\t", flush=True)
    for role in ("coordinator", "worker"):
        print(f"most workers called by one {role}: {max(count_called_workers(cluster, role))}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--worker-count", type=int, default=128)
    parser.add_argument("--max-fan-out", type=int, default=48, help="at least --worker-count turns relays off")
    parser.add_argument("--repeat-count", type=int, default=10)
    arguments = parser.parse_args()
    row_count = arguments.worker_count * SEGMENTS_PER_WORKER * SEGMENT_ROW_COUNT
    dataset = FreightDataset(arguments.data_directory, row_count, seed=1)
    settings_path = dataset.directory / "settings.json"
    coordinator_settings = {"max_fan_out": arguments.max_fan_out, "row_cost_factor": 1_000_000 // SEGMENT_ROW_COUNT}
    settings_path.write_text(
        json.dumps({"coordinator": coordinator_settings, "worker": {"memory_limit_bytes": 3 << 30}})
    )
    cluster_directory = dataset.directory / "cluster"
    is_loaded = cluster_directory.exists()
    up_arguments = ("--workers", arguments.worker_count, "--worker-threads", 1, "--settings", settings_path)
    with run_cluster(cluster_directory, *up_arguments) as cluster:
        if not is_loaded:
            load_tables(cluster, dataset)
        measure_queries(cluster, dataset, arguments.repeat_count)


if __name__ == "__main__":
    main()
