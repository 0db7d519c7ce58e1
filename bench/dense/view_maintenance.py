"""Compares the two ways of maintaining materialized views under the full-rate writer, on a table that starts empty."""

import argparse
import json
import statistics
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.dense.dataset import SORTED_RUN_LAYOUT, DenseDataset
from bench.testbed import get_cpu_seconds, raise_on_sigterm, wait_for_idle_cluster
from harness.bucket import Bucket
from harness.cluster import LocalCluster, connect_plain_duckdb, get_last_query, quote_literal, run_cluster

DESIGNS = ("no_views", "per_run", "per_commit")
VIEW_QUERIES = {
    "daily_totals": """
        SELECT route_id, date_trunc('day', shipped_at), sum(weight_kg), sum(charge_usd) FROM shipments GROUP BY ALL""",
    "lost": "SELECT route_id, shipment_id, tracking_code, shipped_at, charge_usd FROM shipments WHERE status = 'lost'",
}
QUERIES = {
    "totals": """
        SELECT region, count(*), sum(weight_kg), sum(charge_usd) FROM {} JOIN {} USING (route_id)
        GROUP BY ALL ORDER BY ALL""",
    "lost": """
        SELECT shipment_id, tracking_code, shipped_at, charge_usd, region FROM {} JOIN {} USING (route_id)
        WHERE status = 'lost' ORDER BY ALL""",
}


def generate_files(directory: Path, seed: int, batch_count: int) -> list[Path]:
    """Returns the path of a route plan, followed by those of the batches."""
    dataset = DenseDataset(directory, divisor=1280, seed=seed, is_full_rate=True)
    begin_rows = [dataset.row_count + index * dataset.batch_row_count for index in range(batch_count)]
    sources = [f"generate_route_plan(1::BIGINT, {seed})"]
    sources += [dataset.select_shipments(row, row + dataset.batch_row_count) for row in begin_rows]
    paths = [directory / f"{index}.parquet" for index in range(len(sources))]
    with dataset.create_cursor() as cursor:
        for source, path in zip(sources, paths, strict=True):
            cursor.execute(f"COPY (FROM {source}) TO {quote_literal(path)}")
    return paths


def measure_writer(cluster: LocalCluster, plan_path: Path, paths: list[Path], interval: int) -> dict[str, float]:
    """Commits each of `paths` but the first, which the table must have. Runs and checks the queries after each."""
    samples: dict[str, list[float]] = {"commit_ms": [], **{f"{name}_cpu_ms": [] for name in QUERIES}}
    pids = cluster.list_pids("worker") + cluster.list_pids("coordinator")
    start_cpu_seconds = get_cpu_seconds(pids)
    with cluster.connect_client(threads=1) as client, connect_plain_duckdb(threads=2) as reference:
        for path in paths[1:]:
            start_time = time.monotonic()
            cluster.load_files("shipments", path, "--threads", 2)
            samples["commit_ms"].append(1000 * (time.monotonic() - start_time))
            for name, query in QUERIES.items():
                rows = client.execute(query.format("wh.shipments", quote_literal(plan_path))).fetchall()
                samples[f"{name}_cpu_ms"].append(get_last_query(client)["cpu_microseconds"] / 1000)
                source = f"read_parquet([{', '.join(map(quote_literal, paths))}])"
                if (
                    path == paths[-1]
                    and rows != reference.sql(query.format(source, quote_literal(plan_path))).fetchall()
                ):
                    raise RuntimeError(f"the last answer to query {name!r} differs from plain DuckDB's")
            time.sleep(max(0, start_time + interval - time.monotonic()))
    wait_for_idle_cluster(cluster)
    query_cpu_seconds = sum(sum(samples[f"{name}_cpu_ms"]) for name in QUERIES) / 1000
    return {name: statistics.median(values) for name, values in samples.items()} | {
        "max_commit_ms": max(samples["commit_ms"]),
        "other_cpu_ms_per_commit": 1000 * (get_cpu_seconds(pids) - start_cpu_seconds - query_cpu_seconds) / len(paths),
        "stored_mb_per_commit": Bucket(cluster).count_bytes() / 1e6 / len(paths),
    }


def main() -> None:
    raise_on_sigterm()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--commit-count", type=int, default=40, help="commits of 288,000 rows in each run")
    parser.add_argument("--interval", type=int, default=10, help="seconds between commits and maintenance checks")
    parser.add_argument("--repeat-count", type=int, default=3, help="runs of each design, which alternate")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data")
    options = parser.parse_args()
    with TemporaryDirectory() as input_directory:
        plan_path, *paths = generate_files(Path(input_directory), options.seed, options.commit_count)
        settings_path = Path(input_directory, "settings.json")
        for design in DESIGNS * options.repeat_count:
            settings = {
                "compaction_interval_seconds": options.interval,
                "builds_views_in_commits": design == "per_commit",
            }
            settings_path.write_text(json.dumps({"maintenance": settings}))
            arguments = ("--workers", 2, "--worker-threads", 1, "--settings", settings_path)
            with TemporaryDirectory() as directory, run_cluster(Path(directory), *arguments) as cluster:
                cluster.load_files("shipments", paths[0], "--create", *SORTED_RUN_LAYOUT.list_load_arguments())
                for name, query in VIEW_QUERIES.items() if design != "no_views" else ():
                    cluster.run_command("materialized-view", "create", name, "--query", query)
                figures = measure_writer(cluster, plan_path, paths, options.interval)
            print(design, *(f"{name}={value:.1f}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
