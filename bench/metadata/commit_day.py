"""Runs a day of commits at full speed, then compares query times with a table of the same rows from one load."""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb

from bench.freight.dataset import SHIPMENT_LAYOUT, FreightDataset
from bench.freight.workload import Request, list_queries
from bench.metadata.run import Measurements, compare_variants
from bench.testbed import get_cpu_seconds, report_duration
from harness.cluster import LocalCluster, get_last_query, run_cluster

EXECUTION_COUNT = 20
WRITER_COUNT = 8
COMMITS_PER_REPORT = 480


def measure_queries(cluster: LocalCluster, client: duckdb.DuckDBPyConnection, queries: dict[str, str]) -> Measurements:
    result = {}
    for name, sql in queries.items():
        client.execute(sql).fetchall()
        start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(cluster.list_pids("worker"))
        for _ in range(EXECUTION_COUNT):
            client.execute(sql).fetchall()
        cpu_seconds = get_cpu_seconds(cluster.list_pids("worker")) - start_cpu_seconds
        result[f"latency_ms {name}"] = 1000 * (time.monotonic() - start_time) / EXECUTION_COUNT
        result[f"worker_cpu_ms {name}"] = 1000 * cpu_seconds / EXECUTION_COUNT
        result[f"segment_count {name}"] = get_last_query(client)["segments_scanned"]
    return result


def compare_tables(cluster: LocalCluster, dataset: FreightDataset) -> None:
    plan_path = dataset.generate_route_plan(0)
    requests = [Request(query, plan_path, plan_path) for query in list_queries() if query.is_short]
    with cluster.connect_client() as client:
        variants, checksums = {}, set()
        for table in ("wh.shipments", "wh.bulk"):
            checksums.add(client.execute(f"SELECT count(*), sum(hash(t)) FROM {table} t").fetchone())
            queries = {request.query.name: request.render_sql().replace("wh.shipments", table) for request in requests}
            variants[table] = partial(measure_queries, cluster, client, queries)
        if len(checksums) > 1:
            raise RuntimeError(f"the two tables have different rows: checksums={checksums}")
        compare_variants(variants)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--commit-count", type=int, default=8640)
    parser.add_argument("--row-count", type=int, default=5_000_000, help="rows before the first commit")
    parser.add_argument("--batch-row-count", type=int, default=500)
    parser.add_argument("--maintenance", default='{"compaction_interval_seconds": 1}', help="settings as JSON")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        dataset = FreightDataset(directory, options.row_count, 1, options.batch_row_count)
        (directory / "settings.json").write_text(f'{{"maintenance": {options.maintenance}}}')
        up_arguments = ("--worker-threads", 4, "--settings", directory / "settings.json")
        with run_cluster(directory / "cluster", *up_arguments) as cluster:

            def commit_batch(batch_index: int) -> Path:
                path = dataset.generate_batch(batch_index)
                cluster.load_files("shipments", path)
                if (batch_index + 1) % COMMITS_PER_REPORT == 0:
                    segment_count = len(cluster.run_command("files", "shipments").stdout.split())
                    print(f"commit_count={batch_index + 1} segment_count={segment_count}", flush=True)
                return path

            dataset.load_tables(cluster)
            with report_duration("Commit the batches"), ThreadPoolExecutor(WRITER_COUNT) as executor:
                paths = list(executor.map(commit_batch, range(options.commit_count)))
            with report_duration("Load the same rows at once"):
                cluster.load_files(
                    "bulk", *dataset.generate_tables()["shipments"], *paths, "--create", *SHIPMENT_LAYOUT
                )
            compare_tables(cluster, dataset)
            with report_duration("Collect garbage"):
                print(cluster.run_command("gc", "--retention", 0).stdout)


if __name__ == "__main__":
    main()
