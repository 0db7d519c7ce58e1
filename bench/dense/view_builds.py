"""Measures the workers' CPU time per row of the first build of views and of a key index, on days of a dense slice."""

import argparse
import json
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.dense.dataset import SORTED_RUN_LAYOUT, DenseDataset
from bench.testbed import get_cpu_seconds, raise_on_sigterm
from harness.cluster import LocalCluster, quote_literal, run_cluster

# The automatic loop chooses these for the freight traffic.
VIEW_QUERIES = {
    "daily": """SELECT route_id, date_trunc('day', shipped_at), count(*), count(charge_usd), count(weight_kg),
                sum(charge_usd), sum(weight_kg) FROM shipments GROUP BY ALL""",
    "carriers": "SELECT route_id, carrier_id, count(*), count(charge_usd), sum(charge_usd) FROM shipments GROUP BY ALL",
    "lost": "SELECT charge_usd, route_id, shipment_id, shipped_at, tracking_code FROM shipments WHERE status = 'lost'",
    "top": """SELECT charge_usd, route_id, shipment_id, shipped_at, tracking_code FROM shipments
              QUALIFY row_number() OVER (PARTITION BY route_id, date_trunc('week', shipped_at)
                                         ORDER BY charge_usd DESC, shipment_id) <= 100""",
}


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the loaded cluster")
    parser.add_argument("--slice", type=int, default=1280, help="the N of the slice 1/N")
    parser.add_argument("--day-count", type=int, default=14, help="the last days of the slice that are loaded")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data")
    return parser


@contextmanager
def open_cluster(options: argparse.Namespace, maintenance: dict[str, object] | None = None) -> Iterator[LocalCluster]:
    """Starts two workers of one thread, by default without maintenance, and loads the table if it is missing."""
    options.directory.mkdir(parents=True, exist_ok=True)
    settings_path, marker_path = options.directory / "settings.json", options.directory / "loaded"
    settings_path.write_text(json.dumps({"maintenance": maintenance or {"is_disabled": True}}))
    arguments = ("--workers", 2, "--worker-threads", 1, "--worker-memory", "3GiB", "--settings", settings_path)
    with run_cluster(options.directory / "cluster", *arguments) as cluster:
        if not marker_path.exists():
            dataset, path = (
                DenseDataset(options.directory, options.slice, options.seed),
                options.directory / "day.parquet",
            )
            for age in range(options.day_count, 0, -1):
                rows = dataset.select_shipments(dataset.find_row(age), dataset.find_row(age - 1))
                dataset.create_cursor().execute(f"""
                    COPY (FROM {rows} WHERE NOT is_late(shipment_id, {options.seed})) TO {quote_literal(path)}""")
                cluster.load_files(
                    "shipments", path, "--create", "--threads", 2, *SORTED_RUN_LAYOUT.list_load_arguments()
                )
            path.unlink()
            marker_path.touch()
        yield cluster


def clear_worker_caches(cluster: LocalCluster) -> None:
    cluster.stop_processes()
    for path in cluster.data_directory.glob("worker-*/data/column_cache"):
        shutil.rmtree(path)
    cluster.start_processes()


def measure_build(cluster: LocalCluster, name: str, query: str) -> str:
    start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(cluster.list_pids("worker"))
    view = json.loads(cluster.run_command("materialized-view", "create", name, "--query", query).stdout)
    seconds, cpu_seconds = (
        time.monotonic() - start_time,
        get_cpu_seconds(cluster.list_pids("worker")) - start_cpu_seconds,
    )
    cluster.run_command("materialized-view", "drop", name)
    return (
        f"worker_ns_per_row={1e9 * cpu_seconds / view['table_row_count']:.1f} seconds={seconds:.1f} "
        f"row_count={view['row_count']} byte_count={view['byte_count']}"
    )


def main() -> None:
    raise_on_sigterm()
    parser = create_argument_parser(__doc__)
    parser.add_argument("--views", nargs="+", default=list(VIEW_QUERIES), choices=VIEW_QUERIES, help="built in turn")
    parser.add_argument("--warm-count", type=int, default=2, help="builds of each view after the one on cold caches")
    options = parser.parse_args()
    with open_cluster(options) as cluster:
        clear_worker_caches(cluster)
        for state in ["cold"] + ["warm"] * options.warm_count:
            for name in options.views:
                print(state, name, measure_build(cluster, name, VIEW_QUERIES[name]), flush=True)


if __name__ == "__main__":
    main()
