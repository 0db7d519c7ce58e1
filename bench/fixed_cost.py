"""Measures what a query costs outside its scan: sessions repeat tiny aggregations over 64 segments.

Each query has a new literal, and every answer is checked. SPLITPLAN_BUILD_DIRECTORY selects the build.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from multiprocessing.synchronize import Barrier
from pathlib import Path

import duckdb
import psutil

from bench.fan_out import read_cpu_times
from bench.testbed import restrict_cores
from harness.cluster import LocalCluster, connect_warehouse, get_last_query, quote_literal, run_cluster

SEGMENT_COUNT = 64
ROW_COUNT = SEGMENT_COUNT * 2000
GROUP_COUNT = 8
EVENTS = f"SELECT id, id % {SEGMENT_COUNT} AS shard, id % {GROUP_COUNT} AS kind FROM range({ROW_COUNT}) source(id)"
PAUSE_SECONDS = 0.2

# The latency in seconds, and the retry count or None after an error.
Sample = tuple[float, int | None]
start_barrier: Barrier


def run_query(client: duckdb.DuckDBPyConnection) -> Sample:
    rows_per_group = random.randrange(ROW_COUNT // GROUP_COUNT // 2, ROW_COUNT // GROUP_COUNT)
    sql = f"SELECT kind, count(*) FROM wh.events WHERE id < {rows_per_group * GROUP_COUNT} GROUP BY ALL"
    start_time = time.monotonic()
    try:
        rows = client.execute(sql).fetchall()
    except duckdb.Error:
        return time.monotonic() - start_time, None
    latency = time.monotonic() - start_time
    if sorted(rows) != [(kind, rows_per_group) for kind in range(GROUP_COUNT)]:
        raise RuntimeError(f"wrong result for sql={sql}: rows={rows}")
    return latency, get_last_query(client)["retry_count"]


def set_start_barrier(barrier: Barrier) -> None:
    global start_barrier
    start_barrier = barrier


def run_sessions(endpoint: str, token: str, session_count: int, arguments: argparse.Namespace) -> list[Sample]:
    clients = [connect_warehouse(endpoint, token, threads=1) for _ in range(session_count)]
    for client in clients:
        if arguments.disabled_passes:
            client.execute(f"SET splitplan_disabled_passes = {quote_literal(arguments.disabled_passes)}")
        run_query(client)
    start_barrier.wait()
    end_time = time.monotonic() + arguments.seconds

    def repeat_query(client: duckdb.DuckDBPyConnection) -> list[Sample]:
        samples = []
        while time.monotonic() < end_time:
            samples.append(run_query(client))
        return samples

    with ThreadPoolExecutor(session_count) as executor:
        return [sample for samples in executor.map(repeat_query, clients) for sample in samples]


def count_connections_in_pause(cluster: LocalCluster) -> int:
    """Pauses the coordinator, and returns the number of connections to the endpoint that appear within a second."""
    port = int(cluster.endpoint.rpartition(":")[2])

    def list_client_ports() -> set[int]:
        """Includes closed connections, which stay in TIME_WAIT."""
        sockets = [entry for entry in psutil.net_connections("tcp") if entry.laddr and entry.raddr]
        return {
            entry.laddr.port + entry.raddr.port - port
            for entry in sockets
            if port in (entry.laddr.port, entry.raddr.port)
        }

    initial_ports = list_client_ports()
    coordinator = psutil.Process(cluster.get_pid("coordinator-0"))
    coordinator.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    coordinator.send_signal(signal.SIGCONT)
    time.sleep(1)
    return len(list_client_ports() - initial_ports)


def measure_traffic(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, float]:
    process_count = min(arguments.sessions, arguments.client_processes)
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(process_count + 1)
    tokens = [cluster.create_token(f"user-{index}") for index in range(process_count)]
    figures: Counter[str] = Counter()
    with ProcessPoolExecutor(process_count, context, set_start_barrier, (barrier,)) as executor:
        session_count = arguments.sessions // process_count
        futures = [executor.submit(run_sessions, cluster.endpoint, token, session_count, arguments) for token in tokens]
        barrier.wait(timeout=600)
        start_time, initial_cpu_times = time.monotonic(), read_cpu_times(cluster)
        if arguments.pause:
            time.sleep(arguments.seconds / 2)
            figures["connections_in_pause"] = count_connections_in_pause(cluster)
        while time.monotonic() < start_time + arguments.seconds:
            for role in ("coordinator", "worker"):
                thread_count = max(psutil.Process(pid).num_threads() for pid in cluster.list_pids(role))
                figures[f"max_{role}_threads"] = max(figures[f"max_{role}_threads"], thread_count)
            time.sleep(0.2)
        samples = [sample for future in futures for sample in future.result()]
        elapsed_seconds, cpu_times = time.monotonic() - start_time, read_cpu_times(cluster) - initial_cpu_times
    percentiles = statistics.quantiles((latency for latency, _ in samples), n=100)
    return {
        "queries_per_second": sum(retry_count is not None for _, retry_count in samples) / elapsed_seconds,
        "p50_ms": 1000 * percentiles[49],
        "p99_ms": 1000 * percentiles[98],
        "failed_percent": 100 * statistics.mean(retry_count is None for _, retry_count in samples),
        "retried_percent": 100 * statistics.mean(bool(retry_count) for _, retry_count in samples),
        **{f"{role}_cpu_ms": cpu_times[f"{role}_ms"] / len(samples) for role in ("coordinator", "worker")},
        **figures,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--sessions", type=int, default=32, help="the number of queries in flight")
    parser.add_argument("--client-processes", type=int, default=4)
    parser.add_argument("--server-cores", type=int, help="the cores that the cluster shares; by default all")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--pause", action="store_true", help=f"pauses the coordinator for {PAUSE_SECONDS} s")
    parser.add_argument("--row-cost-factor", type=int, default=1, help="500 spreads the scan over all workers")
    parser.add_argument("--disabled-passes", help="the value of splitplan_disabled_passes")
    arguments = parser.parse_args()
    all_cores = os.sched_getaffinity(0)
    server_cores = set(sorted(all_cores)[: arguments.server_cores])
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        settings_path = Path(directory, "settings.json")
        settings_path.write_text(json.dumps({"coordinator": {"row_cost_factor": arguments.row_cost_factor}}))
        options = ("--worker-threads", 1, "--worker-memory", "1GiB", "--settings", settings_path)
        with restrict_cores(server_cores):
            cluster = stack.enter_context(
                run_cluster(Path(directory, "cluster"), "--workers", arguments.workers, *options)
            )
        with restrict_cores(all_cores - server_cores or all_cores):
            cluster.load_query("events", EVENTS, "--create", "--partition-by", "shard")
            print(*(f"{name}={value:.2f}" for name, value in measure_traffic(cluster, arguments).items()))


if __name__ == "__main__":
    main()
