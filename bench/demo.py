"""Starts a cluster and a writer, runs the freight queries, prints the bytes that they moved, and stops."""

import os
import tempfile
import time
from pathlib import Path

from bench.freight.dataset import FreightDataset
from bench.freight.workload import Request, list_queries
from bench.writer import create_cluster_writer
from harness.cluster import get_last_query, run_cluster

ROW_COUNT = 4_000_000
STATISTIC_NAMES = ("snapshot_id", "bytes_uploaded", "bytes_downloaded")
ROW_FORMAT = "{:<6}{:>8}{:>8}{:>14}{:>17}{:>19}"


def run_demo(directory: Path) -> None:
    print(f"Starting a cluster and loading {ROW_COUNT:,} shipments...", flush=True)
    dataset = FreightDataset(directory, ROW_COUNT, seed=1)
    plan_paths = dataset.generate_route_plan(0), dataset.generate_daily_plan(day_count=10)
    with run_cluster(directory / "cluster", "--workers", 2) as cluster:
        dataset.load_tables(cluster)
        print(cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory).stdout)
        requests = [Request(query, *plan_paths) for query in list_queries()]
        with create_cluster_writer(dataset, cluster, interval_seconds=0.5), cluster.connect_client() as connection:
            sql = requests[0].render_sql()
            print(f"A local CSV of 50,000 routes, joined to the remote table:\n\n{sql}")
            print(cluster.run_command("sql", "-c", f"EXPLAIN {sql}").stdout)
            print(cluster.run_command("sql", "-c", sql).stdout)
            print("All ten queries from Python, while a writer commits:\n")
            print(ROW_FORMAT.format("query", "rows", "ms", *STATISTIC_NAMES))
            for request in requests:
                start_time = time.monotonic()
                row_count = len(connection.execute(request.render_sql()).fetchall())
                milliseconds = round(1000 * (time.monotonic() - start_time))
                statistics = get_last_query(connection)
                print(
                    ROW_FORMAT.format(
                        request.query.name, row_count, milliseconds, *map(statistics.get, STATISTIC_NAMES)
                    )
                )


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="splitplan-demo-") as directory:
        os.environ["XDG_CACHE_HOME"] = directory
        run_demo(Path(directory))


if __name__ == "__main__":
    main()
