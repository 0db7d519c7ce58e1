"""Times each freight query alone on ClickHouse, Trino and DuckDB over S3, and checks every answer."""

import argparse
import os
import random
import statistics
import tempfile
import time
from datetime import date, datetime
from pathlib import Path
from typing import Any

from bench.freight.dataset import FULL_DAY_COUNT, FreightDataset
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.peer.clickhouse_engine import run_clickhouse
from bench.peer.engine import Engine, EngineSetup, Rows
from bench.peer.s3_client_engine import run_s3_client
from bench.peer.trino_engine import run_trino
from bench.reference import ReferenceDatabase
from bench.testbed import get_cpu_seconds, report_duration, restrict_cores
from harness.cluster import BUILD_DIRECTORY, run_cluster
from harness.results import QueryResult, assert_results_equal

# Each engine's launcher and its untimed runs of each query. Trino's JVM compiles during the first runs.
ENGINES = {"duckdb-s3": (run_s3_client, 1), "clickhouse": (run_clickhouse, 1), "trino": (run_trino, 5)}


def convert_value(value: Any, expected: Any) -> Any:
    """Converts a value of a JSON row to the type of `expected`."""
    if value is None or expected is None:
        return value
    if isinstance(expected, date):
        timestamp = datetime.fromisoformat(value)
        return timestamp if isinstance(expected, datetime) else timestamp.date()
    return type(expected)(value)


def check_rows(rows: Rows, expected: QueryResult) -> None:
    typed_rows = [tuple(map(convert_value, *pair)) for pair in zip(rows, expected.rows, strict=True)]
    assert_results_equal(QueryResult(expected.columns, typed_rows), expected)


def measure_request(engine: Engine, request: Request, expected: QueryResult) -> list[float]:
    """Returns the latency and the CPU time in milliseconds, and the downloaded bytes."""

    def read_counters() -> list[float]:
        return [1000 * time.monotonic(), 1000 * get_cpu_seconds([engine.pid]), engine.get_downloaded_bytes()]

    start_counters = read_counters()
    rows = engine.run_request(request)
    end_counters = read_counters()
    check_rows(rows, expected)
    return [end - start for start, end in zip(start_counters, end_counters, strict=True)]


def measure_engine(engine: Engine, warm_up_count: int, expected_results: dict[Request, QueryResult]) -> None:
    print("query | latency ms | CPU ms | bytes from the object store")
    medians = []
    for query in list_queries():
        requests = [request for request in expected_results if request.query == query]
        for _ in range(warm_up_count):
            engine.run_request(requests[0])
        runs = [measure_request(engine, request, expected_results[request]) for request in requests[1:]]
        columns = list(zip(*runs, strict=True))
        medians.append([statistics.median(values) for values in columns])
        cells = [f"{statistics.median(values):,.0f} ({min(values):,.0f} to {max(values):,.0f})" for values in columns]
        print(query.name, *cells, sep=" | ", flush=True)
    weights = [query.weight for query in list_queries()]
    print(
        "weighted", *(f"{statistics.fmean(values, weights):,.0f}" for values in zip(*medians, strict=True)), sep=" | "
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--engines", nargs="+", choices=ENGINES, default=list(ENGINES))
    parser.add_argument("--package-directory", type=Path, default=BUILD_DIRECTORY / "engines")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    parser.add_argument("--row-count", type=int, default=100_000_000)
    parser.add_argument("--plan-day-count", type=int, default=FULL_DAY_COUNT)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--core-count", type=int, default=8)
    parser.add_argument("--repeat-count", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    dataset = FreightDataset(options.data_directory, options.row_count, options.seed)
    plan_paths = dataset.generate_route_plan(0), dataset.generate_daily_plan(options.plan_day_count)
    shifts = [
        MAX_DATE_SHIFT_DAYS,
        *random.Random(options.seed).sample(range(MAX_DATE_SHIFT_DAYS), options.repeat_count),
    ]
    requests = [Request(query, *plan_paths, shift) for query in list_queries() for shift in shifts]
    reference = ReferenceDatabase(dataset)
    expected_results = {request: reference.compute_result(request, dataset.row_count) for request in requests}
    del reference
    cores = set(sorted(os.sched_getaffinity(0))[-options.core_count :])
    package_directory = options.package_directory.resolve()
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), "--workers", 1) as cluster:
        with report_duration("Load the cluster"):
            dataset.load_tables(cluster)
        for name in options.engines:
            run_engine, warm_up_count = ENGINES[name]
            with tempfile.TemporaryDirectory() as data_directory, restrict_cores(cores), report_duration(name):
                setup = EngineSetup(dataset, cluster, plan_paths, package_directory, Path(data_directory), len(cores))
                with run_engine(setup) as engine:
                    measure_engine(engine, warm_up_count, expected_results)


if __name__ == "__main__":
    main()
