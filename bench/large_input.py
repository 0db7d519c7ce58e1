"""Compares the time and client memory of uploading the 2 GB daily plan and of the rewrites that avoid it."""

import argparse
import multiprocessing
import os
import re
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.freight.dataset import FreightDataset
from bench.freight.workload import list_queries
from harness.cluster import BUILD_DIRECTORY, connect_warehouse, get_last_query, quote_literal, run_cluster
from harness.proxy import CountingProxy
from harness.results import QueryResult, assert_results_equal, fetch_result

QUERIES = {
    "q08": next(query for query in list_queries() if query.name == "q08").template.replace(
        "'daily_plan.csv'", "daily_plan"
    ),
    "totals by vehicle": """
        SELECT p.vehicle, sum(s.charge_usd) AS total FROM wh.shipments s JOIN daily_plan p USING (route_id)
        WHERE s.shipped_at >= DATE '2026-10-01' GROUP BY ALL ORDER BY total DESC, p.vehicle LIMIT 10""",
    "unique keys": """
        SELECT p.vehicle, sum(s.charge_usd) AS total
        FROM wh.shipments s JOIN daily_plan p ON s.route_id = p.route_id AND s.shipped_at::DATE = p.plan_date
        GROUP BY ALL ORDER BY total DESC, p.vehicle LIMIT 10""",
    "membership": "SELECT count(*) FROM wh.shipments WHERE customer_id IN (SELECT planned_kg FROM daily_plan)",
    "small remote side": """
        SELECT s.carrier_id, sum(p.planned_kg) FROM wh.shipments s JOIN daily_plan p USING (route_id)
        WHERE s.status = 'lost' GROUP BY ALL ORDER BY ALL""",
    "every column": """
        SELECT p.*, s.charge_usd
        FROM wh.shipments s JOIN daily_plan p ON s.route_id = p.route_id AND s.shipped_at::DATE = p.plan_date
        ORDER BY s.charge_usd DESC, s.shipment_id LIMIT 10""",
}


def run_client(endpoint: str, token: str, thread_count: int, setup_sql: str, sql: str) -> tuple[QueryResult, str]:
    """Runs in a new process. Returns the result and its measurements."""
    with connect_warehouse(endpoint, token, threads=thread_count) as connection:
        connection.execute(setup_sql)
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        result = fetch_result(connection, sql)
        seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_seconds
        statistics = get_last_query(connection)
    # Unlike getrusage, this excludes the parent process's peak.
    (peak_kib,) = re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
    return result, (
        f"{statistics['upload_strategy']:18} seconds={seconds:.3f} client_cpu_seconds={cpu_seconds:.3f} "
        f"client_peak_mib={int(peak_kib) // 1024} worker_cpu_ms={statistics['cpu_microseconds'] // 1000}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=8_000_000, help="rows of the shipments table")
    parser.add_argument("--seed", type=int, default=5)
    parser.add_argument("--query", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--client-threads", type=int, default=4)
    parser.add_argument("--uplink-mbit", type=float, default=20)
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    options = parser.parse_args()
    dataset = FreightDataset(options.data_directory, options.row_count, options.seed)
    plan_path = dataset.generate_daily_plan()
    with (
        tempfile.TemporaryDirectory(dir=dataset.directory) as directory,
        run_cluster(Path(directory, "cluster"), "--workers", 2, "--worker-threads", 4) as cluster,
        CountingProxy(cluster.endpoint, upload_bits_per_second=options.uplink_mbit * 1e6) as proxy,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as clients,
    ):
        os.environ["XDG_CACHE_HOME"] = str(Path(directory, "cache"))
        dataset.load_tables(cluster)
        view_sql = f"CREATE VIEW daily_plan AS FROM {quote_literal(plan_path)}"
        variants = {
            "first parse": view_sql,
            "repeated": view_sql,
            "cached file": view_sql,
            "no rewrites": f"{view_sql}; SET splitplan_large_upload_bytes = {1 << 60}",
        }
        for name in options.query * options.repeat_count:
            shutil.rmtree(os.environ["XDG_CACHE_HOME"], ignore_errors=True)
            results = []
            for variant, setup_sql in variants.items():
                proxy.reset_counters()
                if variant != "repeated":
                    token = cluster.create_token(f"user-{time.monotonic_ns()}")  # The cluster's caches are per user.
                arguments = (proxy.endpoint, token, options.client_threads, setup_sql, QUERIES[name])
                result, measurements = clients.submit(run_client, *arguments).result()
                traffic = f"bytes_up={proxy.bytes_uploaded} bytes_down={proxy.bytes_downloaded}"
                print(f"{name:18} {variant:12} {measurements} {traffic}", flush=True)
                results.append(result)
                assert_results_equal(result, results[0])


if __name__ == "__main__":
    main()
