"""Measures `load --merge-on` with keys that are scattered over a dense slice, and its effect on a scan."""

import argparse
import json
import os
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from bench.dense.dataset import DenseDataset
from bench.scale.load import list_loads, run_load
from bench.testbed import get_cpu_seconds
from harness.cluster import LocalCluster, quote_literal, run_cluster

SCAN_COUNT = 20
SCAN_SQL = "SELECT route_id, sum(charge_usd) FROM wh.shipments GROUP BY ALL"


def print_costs(cluster: LocalCluster, name: str, run_operation: Callable[[], object]) -> None:
    def read_counters() -> dict[str, float]:
        paths = cluster.data_directory.glob("object*/data/**/*")
        counters = {f"{role}_cpu_s": get_cpu_seconds(cluster.list_pids(role)) for role in ("worker", "coordinator")}
        return counters | {
            "object_store_cpu_s": get_cpu_seconds(cluster.list_pids("object_store")),
            "stored_mb": sum(path.stat().st_size for path in paths if path.is_file()) / 1e6,
            "seconds": time.monotonic(),
        }

    start_counters = read_counters()
    run_operation()
    costs = {counter: round(value - start_counters[counter], 2) for counter, value in read_counters().items()}
    print(json.dumps({"operation": name, **costs}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slice", type=int, required=True, metavar="N", help="the slice 1/N of the dense data set")
    parser.add_argument("--key-count", type=int, default=10_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        settings_path, rows_path = Path(directory, "settings.json"), Path(directory, "changed.parquet")
        settings_path.write_text(json.dumps({"maintenance": {"is_disabled": True}}))
        arguments = ("--workers=2", "--worker-threads=1", f"--settings={settings_path}")
        with run_cluster(Path(directory, "cluster"), *arguments) as cluster, cluster.connect_client() as client:
            os.environ.update(cluster.get_environment())
            for load in list_loads(DenseDataset(Path(directory), options.slice, seed=1), load_row_count=32_000_000):
                run_load(load)
            row_count = client.execute("SELECT count(*) FROM wh.shipments").fetchall()[0][0]
            segment_count = len(cluster.run_command("files", "shipments").stdout.split())
            print(json.dumps({"row_count": row_count, "segment_count": segment_count}), flush=True)

            def run_scans() -> None:
                for _ in range(SCAN_COUNT):
                    client.execute(SCAN_SQL).fetchall()

            client.execute(SCAN_SQL).fetchall()
            print_costs(cluster, "scans", run_scans)
            predicate = f"hash(shipment_id) % {row_count // options.key_count} = 0"
            print_costs(cluster, "delete", partial(cluster.load_files, "shipments", "--replace-where", predicate))
            print_costs(cluster, "scans", run_scans)
            for seed in range(options.repeat_count):
                keys = f"SELECT shipment_id, route_id, shipped_at FROM wh.shipments ORDER BY hash(shipment_id, {seed})"
                client.execute(f"COPY ({keys} LIMIT {options.key_count}) TO {quote_literal(rows_path)}")
                merge_arguments = (rows_path, "--merge-on=shipment_id", "--allow-missing-columns")
                print_costs(cluster, "merge", partial(cluster.load_files, "shipments", *merge_arguments))
            # Listing the files copies each corrected segment, as a merge without deletion vectors does.
            print_costs(cluster, "rewrite", partial(cluster.run_command, "files", "shipments"))


if __name__ == "__main__":
    main()
