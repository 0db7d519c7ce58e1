"""Times joins on each kind and size of key set beside plain DuckDB on native storage, and checks their results."""

import argparse
import itertools
import statistics
import tempfile
import time
from pathlib import Path

import duckdb

from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, quote_literal, run_cluster
from harness.key_sets import JOIN_CONDITIONS, QUERY_TEMPLATES, make_events_sql, make_keys_sql
from harness.proxy import CountingProxy
from harness.results import QueryResult, assert_results_equal, fetch_result

WORKER_COUNT = 4
THREAD_COUNT = 8  # Of the client, of plain DuckDB, and of all workers together.


def time_query(connection: duckdb.DuckDBPyConnection, sql: str, durations: list[float]) -> QueryResult:
    start_time = time.perf_counter()
    result = fetch_result(connection, sql)
    durations.append(time.perf_counter() - start_time)
    return result


def compare_query(
    client: duckdb.DuckDBPyConnection, reference: duckdb.DuckDBPyConnection, sql: str, repeat_count: int
) -> str:
    """Returns the median durations and their ratio as Markdown table cells."""
    split_durations: list[float] = []
    plain_durations: list[float] = []
    for _ in range(repeat_count):
        # An extra row changes the upload's digest, so that no run uses a cached upload.
        for connection in (client, reference):
            connection.execute("INSERT INTO keys FROM keys LIMIT 1")
        assert_results_equal(time_query(client, sql, split_durations), time_query(reference, sql, plain_durations))
    split_seconds, plain_seconds = map(statistics.median, (split_durations, plain_durations))
    return f"{split_seconds * 1000:.0f} | {plain_seconds * 1000:.0f} | {split_seconds / plain_seconds:.1f}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument("--key-counts", type=int, nargs="+", default=[0, 100, 50_000, 1_000_000, 20_000_000])
    parser.add_argument("--key-kinds", nargs="+", choices=JOIN_CONDITIONS, default=list(JOIN_CONDITIONS))
    parser.add_argument("--joins", nargs="+", choices=QUERY_TEMPLATES, default=["inner", "semi"])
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
        events_sql = make_events_sql(arguments.row_count, domain_size)
        cluster.load_query("events", events_sql, "--create")
        reference.execute(f"ATTACH {quote_literal(Path(directory, 'wh.duckdb'))}")
        reference.execute(f"CREATE TABLE wh.events AS {events_sql}; CHECKPOINT wh")
        print("| Keys | Kind | Join | splitplan ms | DuckDB ms | Ratio | Bytes up | Bytes down | Strategy |")
        for key_count in arguments.key_counts:
            for connection in (client, reference):
                connection.execute(f"CREATE OR REPLACE TABLE keys AS {make_keys_sql(key_count, domain_size)}")
                connection.execute("SELECT max(hash(COLUMNS(*))) FROM wh.events").fetchall()  # Fills the caches.
            for key_kind, join in itertools.product(arguments.key_kinds, arguments.joins):
                proxy.reset_counters()
                sql = QUERY_TEMPLATES[join].format(JOIN_CONDITIONS[key_kind])
                cells = [key_count, key_kind, join, compare_query(client, reference, sql, arguments.repeat_count)]
                cells += [total // arguments.repeat_count for total in (proxy.bytes_uploaded, proxy.bytes_downloaded)]
                cells.append(get_last_query(client)["upload_strategy"])
                print(f"| {' | '.join(map(str, cells))} |", flush=True)


if __name__ == "__main__":
    main()
