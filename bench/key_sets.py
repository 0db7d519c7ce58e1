"""Times joins on each kind and size of key set beside plain DuckDB on native storage, and checks their results."""

import argparse
import itertools
import os
import statistics
import tempfile
import time
from pathlib import Path

import duckdb

from bench.testbed import get_cpu_seconds
from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, quote_literal, run_cluster
from harness.key_sets import JOIN_CONDITIONS, QUERY_TEMPLATES, make_events_sql, make_keys_sql
from harness.proxy import CountingProxy
from harness.results import QueryResult, assert_results_equal, fetch_result

WORKER_COUNT = 4
THREAD_COUNT = 8  # Of the client, of plain DuckDB, and of all workers together.
Timing = tuple[float, float]  # Elapsed seconds and CPU seconds.


def time_query(connection: duckdb.DuckDBPyConnection, sql: str, pids: list[int], runs: list[Timing]) -> QueryResult:
    start_time, start_cpu_seconds = time.perf_counter(), get_cpu_seconds(pids)
    result = fetch_result(connection, sql)
    runs.append((time.perf_counter() - start_time, get_cpu_seconds(pids) - start_cpu_seconds))
    return result


def compare_query(
    client: duckdb.DuckDBPyConnection,
    reference: duckdb.DuckDBPyConnection,
    sql: str,
    cluster_pids: list[int],
    repeat_count: int,
) -> str:
    """Returns both systems' median latency and its ratio, then the same for CPU time, as Markdown table cells."""
    split_runs: list[Timing] = []
    plain_runs: list[Timing] = []
    for _ in range(repeat_count):
        # An extra row changes the upload's digest, so that no run uses a cached upload.
        for connection in (client, reference):
            connection.execute("INSERT INTO keys FROM keys LIMIT 1")
        result = time_query(client, sql, [os.getpid(), *cluster_pids], split_runs)
        assert_results_equal(result, time_query(reference, sql, [os.getpid()], plain_runs))
    medians = (map(statistics.median, zip(*runs, strict=True)) for runs in (split_runs, plain_runs))
    return " | ".join(
        f"{split * 1000:.0f} | {plain * 1000:.0f} | {split / plain:.1f}" for split, plain in zip(*medians, strict=True)
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument("--key-counts", type=int, nargs="+", default=[0, 100, 50_000, 1_000_000, 20_000_000])
    parser.add_argument("--key-kinds", nargs="+", choices=JOIN_CONDITIONS, default=list(JOIN_CONDITIONS))
    parser.add_argument("--joins", nargs="+", choices=QUERY_TEMPLATES, default=["inner", "semi"])
    parser.add_argument("--cluster-by", help="columns by which both systems sort the table")
    parser.add_argument("--extra-column-count", type=int, default=0, help="further columns, which the queries sum")
    parser.add_argument("--repeat-count", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    domain_size = 2 * arguments.row_count
    cluster_arguments = ("--workers", WORKER_COUNT, "--worker-threads", THREAD_COUNT // WORKER_COUNT)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory, "cluster"), *cluster_arguments) as cluster,
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token, threads=THREAD_COUNT) as client,
        connect_plain_duckdb(threads=THREAD_COUNT) as reference,
    ):
        events_sql = make_events_sql(arguments.row_count, domain_size, arguments.extra_column_count)
        layout = ("--cluster-by", arguments.cluster_by) if arguments.cluster_by else ()
        cluster.load_query("events", events_sql, "--create", *layout)
        events_sql += f" ORDER BY {arguments.cluster_by}" if arguments.cluster_by else ""
        reference.execute(f"ATTACH {quote_literal(Path(directory, 'wh.duckdb'))}")
        reference.execute(f"CREATE TABLE wh.events AS {events_sql}; CHECKPOINT wh")
        timing_columns = "splitplan ms | DuckDB ms | Ratio | splitplan CPU ms | DuckDB CPU ms | Ratio"
        print(f"| Keys | Kind | Join | {timing_columns} | Bytes up | Bytes down | Strategy |")
        for key_count in arguments.key_counts:
            for connection in (client, reference):
                connection.execute(f"CREATE OR REPLACE TABLE keys AS {make_keys_sql(key_count, domain_size)}")
                connection.execute("SELECT max(hash(COLUMNS(*))) FROM wh.events").fetchall()  # Fills the caches.
            for key_kind, join in itertools.product(arguments.key_kinds, arguments.joins):
                proxy.reset_counters()
                sql = QUERY_TEMPLATES[join].format(JOIN_CONDITIONS[key_kind])
                timings = compare_query(client, reference, sql, cluster.list_pids(), arguments.repeat_count)
                cells = [key_count, key_kind, join, timings]
                cells += [total // arguments.repeat_count for total in (proxy.bytes_uploaded, proxy.bytes_downloaded)]
                cells.append(get_last_query(client)["upload_strategy"])
                print(f"| {' | '.join(map(str, cells))} |", flush=True)


if __name__ == "__main__":
    main()
