"""Times q07 on its first run, again after one commit, and without the partial-result cache."""

import statistics
import time
from collections import defaultdict
from pathlib import Path

import duckdb

from bench.freight.dataset import FreightDataset
from bench.freight.workload import Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster
from bench.testbed import WARM_UP_INTERVAL_SECONDS, WARM_UP_RUN_COUNT, get_cpu_seconds, wait_for_idle_cluster
from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, quote_literal
from harness.results import QueryResult, assert_results_equal, fetch_result


def compute_expected_result(dataset: FreightDataset, batch_count: int, sql: str) -> QueryResult:
    """Reads the Parquet files, because a large table would not fit in a ReferenceDatabase."""
    paths = [*dataset.generate_tables()["shipments"], *map(dataset.generate_batch, range(batch_count))]
    with connect_plain_duckdb() as connection:
        files = ", ".join(map(quote_literal, paths))
        connection.execute(f"CREATE SCHEMA wh; CREATE VIEW wh.shipments AS FROM read_parquet([{files}])")
        return fetch_result(connection, sql)


def main() -> None:
    options = create_argument_parser(__doc__).parse_args()
    query = next(query for query in list_queries() if query.name == "q07")
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)

    def measure_query(variant: str, connection: duckdb.DuckDBPyConnection) -> None:
        pids = cluster.list_pids()
        start_cpu_seconds, start_time = get_cpu_seconds(pids), time.monotonic()
        result = fetch_result(connection, sql)
        samples["latency ms", variant].append(1000 * (time.monotonic() - start_time))
        samples["server CPU ms", variant].append(1000 * (get_cpu_seconds(pids) - start_cpu_seconds))
        samples["task CPU ms", variant].append(get_last_query(connection)["cpu_microseconds"] / 1000)
        assert_results_equal(result, expected)

    with open_freight_cluster(options) as (dataset, cluster), cluster.connect_client() as warm_client:
        sql = Request(query, dataset.generate_route_plan(0), Path()).render_sql()
        for _ in range(WARM_UP_RUN_COUNT):
            fetch_result(warm_client, sql)
            time.sleep(WARM_UP_INTERVAL_SECONDS)
        wait_for_idle_cluster(cluster)
        ((row_count,),) = warm_client.execute("SELECT count(*) FROM wh.shipments").fetchall()
        batch_count = (row_count - dataset.row_count) // dataset.batch_row_count
        expected = compute_expected_result(dataset, batch_count, sql)
        for batch_index in range(batch_count, batch_count + options.round_count):
            # A new user has neither cached results nor uploads.
            with connect_warehouse(cluster.endpoint, cluster.create_token(f"user-{batch_index}"), threads=2) as client:
                measure_query("first run", client.execute("SET splitplan_result_cache = true"))
                expected = compute_expected_result(dataset, batch_index + 1, sql)
                cluster.load_files("shipments", dataset.generate_batch(batch_index))
                measure_query("repeat after a commit", client)
                measure_query("repeat without a commit", client)
                measure_query("cache off", client.execute("SET splitplan_result_cache = false"))
    for (measure, variant), values in sorted(samples.items()):
        median = statistics.median(values)
        ratio = statistics.median(samples[measure, "first run"]) / median
        print(
            f"{measure:<15}{variant:<25}{median:8.1f} ({min(values):.1f} to {max(values):.1f})  first/this={ratio:.2f}"
        )


if __name__ == "__main__":
    main()
