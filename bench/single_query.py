"""Times each query alone, alternately on a cluster and on DuckDB 2.0.1, and checks every answer."""

import argparse
import json
import random
import statistics
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import duckdb

from bench.peer.duckdb_peer import PeerConnection, run_peer
from bench.sessions import interrupt_after
from bench.testbed import (
    Testbed,
    create_argument_parser,
    create_testbed,
    get_cpu_seconds,
    raise_on_sigterm,
    restrict_cores,
)
from bench.workload import Query, Request
from harness.cluster import connect_warehouse, get_last_query
from harness.proxy import CountingProxy
from harness.results import compute_download_bound, fetch_result

Measurement = dict[str, float]
CLIENT_THREAD_COUNT = 8
# Work that follows the response, such as releasing the query's state, counts toward the query's CPU time.
SETTLE_SECONDS = 0.01
COLUMN_NAMES = ("latency ms", "CPU ms", "client CPU ms", "bytes up", "bytes down", "peer latency ms", "peer CPU ms")
# The worst ratio of latencies omits the queries for which the cluster needs less.
MIN_SLOW_LATENCY_MS = 100


class SingleQueryBenchmark:
    def __init__(self, testbed: Testbed, options: argparse.Namespace, stack: ExitStack) -> None:
        self._testbed = testbed
        self._options = options
        stack.enter_context(restrict_cores(testbed.client_cores))
        self._peer = stack.enter_context(run_peer(testbed.peer_database_path, testbed.server_cores))
        self._peer_connection = stack.enter_context(closing(PeerConnection(self._peer.port)))
        self._proxy = stack.enter_context(CountingProxy(testbed.cluster.endpoint)) if options.proxy else None
        endpoint = (self._proxy or testbed.cluster).endpoint
        self._connection = stack.enter_context(
            connect_warehouse(endpoint, testbed.cluster.token, threads=CLIENT_THREAD_COUNT)
        )

    def measure_query(self, query: Query) -> list[Measurement]:
        """The query first runs untimed, which warms the caches of both systems."""
        workload = self._testbed.workload
        generator = random.Random(f"{workload.seed} {query.name}")
        requests = [workload.create_warm_up_request(query, 0)]
        requests += [workload.draw_request(query, 0, generator) for _ in range(self._options.repeat_count)]
        self._peer_connection.load_files(requests[0].list_read_paths())
        if self._options.explain:
            sql = requests[0].render_sql()
            print(sql, self._connection.execute(f"EXPLAIN ANALYZE {sql}").fetchall()[0][1], sep="\n")
        runs = [self._measure_cluster(request) | self._measure_peer(request) for request in requests]
        for request, run in zip(requests, runs, strict=True):
            assert run["rows"] == run["peer rows"], f"the peer's row count differs for {request.render_sql()}"
        return runs[1:]

    def _measure_cluster(self, request: Request) -> Measurement:
        pids, workload = self._testbed.cluster.list_pids(), self._testbed.workload
        if self._proxy:
            self._proxy.reset_counters()
        with interrupt_after(self._connection, self._options.timeout):
            start_cpu_seconds, start_client_seconds = get_cpu_seconds(pids), time.process_time()
            start_time = time.monotonic()
            result = fetch_result(self._connection, request.render_sql())
            latency_seconds = time.monotonic() - start_time
        time.sleep(SETTLE_SECONDS)
        measurement = {
            "rows": len(result.rows),
            "latency ms": 1000 * latency_seconds,
            "CPU ms": 1000 * (get_cpu_seconds(pids) - start_cpu_seconds),
            "client CPU ms": 1000 * (time.process_time() - start_client_seconds),
        }
        counters = vars(self._proxy) if self._proxy else get_last_query(self._connection)
        measurement |= {"bytes up": counters["bytes_uploaded"], "bytes down": counters["bytes_downloaded"]}
        self._testbed.reference.check_result(result, request, workload.row_count)
        assert measurement["bytes down"] <= compute_download_bound(result), f"{measurement} exceeds the download bound"
        return measurement

    def _measure_peer(self, request: Request) -> Measurement:
        start_cpu_seconds, start_time = get_cpu_seconds([self._peer.pid]), time.monotonic()
        row_count = self._peer_connection.run_sql(request.render_sql(use_tables=True))
        return {
            "peer rows": row_count,
            "peer latency ms": 1000 * (time.monotonic() - start_time),
            "peer CPU ms": 1000 * (get_cpu_seconds([self._peer.pid]) - start_cpu_seconds),
        }


def get_ratio(values: Measurement, name: str) -> float:
    return values[f"peer {name}"] / values[name]


def print_row(label: str, values: Measurement, suffix: str = "") -> None:
    cells = [f"{values[name]:>{len(name) + 3},.{1 if name.endswith('ms') else 0}f}" for name in COLUMN_NAMES]
    ratios = f"{get_ratio(values, 'latency ms'):>20.2f}{get_ratio(values, 'CPU ms'):>16.2f}"
    print(f"{label:<32}{''.join(cells)}{ratios} {suffix}", flush=True)


def measure_queries(benchmark: SingleQueryBenchmark, queries: list[Query]) -> Iterator[tuple[Query, Measurement]]:
    """Prints and yields each query's medians. Only prints a query's error, timeout or wrong answer."""
    header = "".join(f"   {name}" for name in (*COLUMN_NAMES, "peer/ours latency", "peer/ours CPU"))
    print(f"{'median':<32}{header} (range)")
    for query in queries:
        try:
            runs = benchmark.measure_query(query)
        except (duckdb.Error, AssertionError) as error:
            print(f"{query.name:<32}FAILED with {type(error).__name__}: {error}", flush=True)
            continue
        medians = {name: statistics.median(run[name] for run in runs) for name in COLUMN_NAMES}
        ratios = [get_ratio(run, "CPU ms") for run in runs]
        print_row(query.name, medians, f"({min(ratios):.2f} to {max(ratios):.2f})")
        yield query, medians


def print_totals(medians: dict[Query, Measurement]) -> None:
    for label, queries in (("short", [query for query in medians if query.is_short]), ("all", list(medians))):
        if weights := [query.weight for query in queries]:
            means = {name: statistics.fmean([medians[key][name] for key in queries], weights) for name in COLUMN_NAMES}
            print_row(f"weighted {label}", means)
    if medians:
        columns = {name: [max(values[name], 1e-3) for values in medians.values()] for name in COLUMN_NAMES}
        print_row("geometric mean", {name: statistics.geometric_mean(values) for name, values in columns.items()})
    if slow_queries := [query for query in medians if medians[query]["latency ms"] > MIN_SLOW_LATENCY_MS]:
        worst_query = min(slow_queries, key=lambda query: get_ratio(medians[query], "latency ms"))
        print_row(f"worst over {MIN_SLOW_LATENCY_MS} ms", medians[worst_query], worst_query.name)


def main() -> None:
    raise_on_sigterm()
    parser = create_argument_parser(__doc__)
    parser.add_argument("--repeat-count", type=int, default=7, help="timed runs of each query, each with new literals")
    parser.add_argument(
        "--proxy",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="count bytes on the socket with a proxy, which adds latency, instead of in the extension",
    )
    parser.add_argument("--explain", action="store_true", help="print each query's SQL and EXPLAIN ANALYZE")
    parser.add_argument("--output", type=Path, help="writes each query's medians as JSON")
    options = parser.parse_args()
    with create_testbed(options) as testbed, ExitStack() as stack:
        queries = testbed.workload.select_queries()
        medians = dict(measure_queries(SingleQueryBenchmark(testbed, options, stack), queries))
    print_totals(medians)
    if options.output:
        options.output.write_text(json.dumps({query.name: values for query, values in medians.items()}))
    if len(medians) < len(queries):
        sys.exit(f"{len(queries) - len(medians)} of {len(queries)} queries failed; the totals omit them")


if __name__ == "__main__":
    main()
