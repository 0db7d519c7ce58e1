"""Times `load` and `compact` beside plain DuckDB writing the same rows as sorted Parquet."""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from bench.freight.dataset import SHIPMENT_LAYOUT, FreightDataset
from bench.metadata.run import Measurements, compare_variants
from bench.testbed import get_cpu_seconds
from harness.cluster import BUILD_DIRECTORY, LocalCluster, connect_plain_duckdb, quote_literal, run_cluster

PARQUET_OPTIONS = "COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE 1048576, WRITE_BLOOM_FILTER false"
FILE_COUNT = 4  # Their 8 million rows are the most that one merge reads.


def measure_step(cluster: LocalCluster, run_step: Callable[[], object]) -> Measurements:
    def read_counters() -> Measurements:
        return {
            "wall_s": time.monotonic(),
            "client_cpu_s": sum(os.times()[:4]),
            **{
                f"{role}_cpu_s": get_cpu_seconds(cluster.list_pids(role))
                for role in ("worker", "coordinator", "object_store")
            },
        }

    start_counters = read_counters()
    run_step()
    return {name: value - start_counters[name] for name, value in read_counters().items()}


def delete_table(cluster: LocalCluster) -> None:
    cluster.run_command("table", "drop", "shipments")
    cluster.run_command("gc", "--retention", 0)


def measure_load(cluster: LocalCluster, paths: list[Path], thread_count: int) -> Measurements:
    arguments = (*paths, "--create", *SHIPMENT_LAYOUT, "--threads", thread_count)
    result = measure_step(cluster, partial(cluster.load_files, "shipments", *arguments))
    delete_table(cluster)
    return result


def measure_compaction(cluster: LocalCluster, paths: list[Path]) -> Measurements:
    for path in paths:
        cluster.load_files("shipments", path, "--create", "--cluster-by", "route_id")
    result = measure_step(cluster, partial(cluster.run_command, "compact", "shipments"))
    delete_table(cluster)
    return result


def measure_copy(cluster: LocalCluster, paths: list[Path], order: str, thread_count: int) -> Measurements:
    query = f"FROM read_parquet([{', '.join(map(quote_literal, paths))}]) ORDER BY {order}"
    sql = f"COPY ({query}) TO {quote_literal(cluster.data_directory / 'copy.parquet')} ({PARQUET_OPTIONS})"
    with connect_plain_duckdb(threads=thread_count) as connection:
        return measure_step(cluster, partial(connection.execute, sql))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    parser.add_argument("--thread-count", type=int, default=4, help="threads of a load; a merge has one")
    options = parser.parse_args()
    paths = FreightDataset(options.data_directory, 100_000_000, 1).generate_tables()["shipments"][:FILE_COUNT]
    with tempfile.TemporaryDirectory() as directory:
        settings_path = Path(directory, "settings.json")
        settings_path.write_text('{"maintenance": {"is_disabled": true}}')
        with run_cluster(Path(directory, "cluster"), "--workers", 1, "--settings", settings_path) as cluster:
            load_order = ", ".join(SHIPMENT_LAYOUT[1::2])
            compare_variants(
                {
                    "load": partial(measure_load, cluster, paths, options.thread_count),
                    "load, DuckDB": partial(measure_copy, cluster, paths, load_order, options.thread_count),
                    "compact": partial(measure_compaction, cluster, paths),
                    "compact, DuckDB": partial(measure_copy, cluster, paths, "route_id", 1),
                }
            )


if __name__ == "__main__":
    main()
