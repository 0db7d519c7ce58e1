"""Times a short query alone and beside traffic that could delay it, on workers whose caches are too small."""

import argparse
import json
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import duckdb
import numpy as np

from bench.testbed import fetch_evicted_cpu_seconds, get_cpu_seconds, raise_on_sigterm, wait_for_idle_cluster
from harness.cluster import LocalCluster, connect_warehouse, run_cluster

PROBE_SQL = "SELECT count(*) FROM wh.events WHERE id < {row_count} AND md5(id::VARCHAR) LIKE '00%'"
HEAVY_SQL = "SELECT max(md5(id::VARCHAR)) FROM wh.events WHERE id < {row_count}"
# On one thread, md5 takes about 15 ms for this many rows.
PROBE_ROW_COUNT = 75_000
EVENT_COUNT = 40 * PROBE_ROW_COUNT
PROBE_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 120
WIDE_ROW_COUNT = 4_000_000
CACHE_BYTES = 64 << 20


@dataclass(frozen=True)
class Scenario:
    sql: str
    session_count: int
    user_count: int


SCENARIOS = {
    "alone": Scenario("", 0, 0),
    "medium_queries": Scenario(HEAVY_SQL.format(row_count=20 * PROBE_ROW_COUNT), 150, 150),
    "burst": Scenario(HEAVY_SQL.format(row_count=PROBE_ROW_COUNT // 2), 150, 1),
    "cold_scans": Scenario("SELECT count(*) FROM wh.documents WHERE contains(body, 'abcdef')", 30, 30),
}


def connect_session(cluster: LocalCluster, token: str) -> duckdb.DuckDBPyConnection:
    connection = connect_warehouse(cluster.endpoint, token, threads=1)
    connection.execute("SET enable_progress_bar = false; SET splitplan_result_cache = false")
    connection.execute(f"SET splitplan_statement_timeout_seconds = {TIMEOUT_SECONDS}")
    return connection


@contextmanager
def run_scenario(cluster: LocalCluster, tokens: list[str], scenario: Scenario) -> Iterator[list[bool]]:
    """Runs the scenario's sessions in a closed loop. Yields a growing list with the success of each query."""
    connections = [
        connect_session(cluster, tokens[index % scenario.user_count]) for index in range(scenario.session_count)
    ]
    expected_rows = connections[0].execute(scenario.sql).fetchall() if connections else None
    outcomes: list[bool] = []
    stop_event = threading.Event()

    def repeat_query(connection: duckdb.DuckDBPyConnection) -> None:
        while not stop_event.is_set():
            try:
                outcomes.append(connection.execute(scenario.sql).fetchall() == expected_rows)
            except duckdb.Error:
                outcomes.append(False)

    with ThreadPoolExecutor(max(1, len(connections))) as executor:
        futures = [executor.submit(repeat_query, connection) for connection in connections]
        try:
            yield outcomes
        finally:
            stop_event.set()
            while not all(future.done() for future in futures):
                for connection in connections:
                    connection.interrupt()
                time.sleep(0.1)


def time_probes(connection: duckdb.DuckDBPyConnection, sql: str, duration_seconds: float) -> list[float]:
    """A query that fails counts as one that took the timeout."""
    latencies = []
    end_time = time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < end_time:
        try:
            connection.execute(sql).fetchall()
            latencies.append(time.monotonic() - start_time)
        except duckdb.Error:
            latencies.append(TIMEOUT_SECONDS)
        time.sleep(PROBE_INTERVAL_SECONDS)
    return latencies


def measure_scenarios(cluster: LocalCluster, options: argparse.Namespace) -> None:
    with ThreadPoolExecutor(4) as executor:
        user_count = max(SCENARIOS[name].user_count for name in options.scenarios)
        tokens = list(executor.map(cluster.create_token, (f"user-{index}" for index in range(user_count))))
    probe = connect_session(cluster, cluster.token)
    probe_sql = PROBE_SQL.format(row_count=PROBE_ROW_COUNT)
    time_probes(probe, probe_sql, 2)
    worker_pids = cluster.list_pids("worker")
    for name in options.scenarios:
        with run_scenario(cluster, tokens, SCENARIOS[name]) as outcomes:
            time.sleep(options.ramp_up_seconds if SCENARIOS[name].session_count else 0)
            start_time, start_count = time.monotonic(), len(outcomes)
            start_cpu_seconds = get_cpu_seconds(worker_pids)
            latencies = time_probes(probe, probe_sql, options.duration)
            seconds, measured_outcomes = time.monotonic() - start_time, outcomes[start_count:]
            cpu_seconds = get_cpu_seconds(worker_pids) - start_cpu_seconds
        p50, p99 = np.quantile(latencies, [0.5, 0.99], method="inverted_cdf")
        summary = {
            "scenario": name,
            "probe_count": len(latencies),
            "probe_p50_ms": round(1000 * p50),
            "probe_p99_ms": round(1000 * p99),
            "other_queries_per_second": round(sum(measured_outcomes) / seconds, 2),
            "other_error_count": measured_outcomes.count(False),
            "worker_cores": round(cpu_seconds / seconds, 2),
            "evicted_cpu_seconds": fetch_evicted_cpu_seconds(cluster),
        }
        print(json.dumps(summary), flush=True)
        wait_for_idle_cluster(cluster)


def main() -> None:
    raise_on_sigterm()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), help="run in this order")
    parser.add_argument("--worker-threads", type=int, default=1, help="threads of the only worker")
    parser.add_argument("--ramp-up-seconds", type=float, default=5, help="traffic before the first probe")
    parser.add_argument("--duration", type=float, default=15, help="seconds of probes in each scenario")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        settings_path = Path(directory) / "settings.json"
        settings_path.write_text(json.dumps({"worker": {"disk_cache_bytes": CACHE_BYTES}}))
        arguments = ["--workers=1", f"--worker-threads={options.worker_threads}", "--worker-memory=3GiB"]
        arguments += [f"--worker-cache-memory={CACHE_BYTES}", f"--settings={settings_path}"]
        with run_cluster(Path(directory) / "cluster", *arguments) as cluster:
            cluster.load_query("events", f"FROM range({EVENT_COUNT}) rows(id)", "--create", "--cluster-by", "id")
            if "cold_scans" in options.scenarios:
                documents = f"SELECT sha256(id::VARCHAR) AS body FROM range({WIDE_ROW_COUNT}) rows(id)"
                cluster.load_query("documents", documents, "--create")
            measure_scenarios(cluster, options)


if __name__ == "__main__":
    main()
