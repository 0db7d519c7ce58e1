"""Times a query without the partial-result cache, on its first run with it, and again after one commit."""

import statistics
import time
from collections import defaultdict

import duckdb

from bench.freight.workload import Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster
from bench.testbed import get_cpu_seconds
from harness.cluster import connect_warehouse, get_last_query
from harness.results import QueryResult, assert_results_equal, fetch_result


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--query", default="q07", help="name of a freight query")
    options = parser.parse_args()
    query = next(query for query in list_queries() if query.name == options.query)
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)

    def measure_query(variant: str, connection: duckdb.DuckDBPyConnection) -> QueryResult:
        pids = cluster.list_pids()
        start_cpu_seconds, start_time = get_cpu_seconds(pids), time.monotonic()
        result = fetch_result(connection, sql)
        samples["latency ms", variant].append(1000 * (time.monotonic() - start_time))
        samples["server CPU ms", variant].append(1000 * (get_cpu_seconds(pids) - start_cpu_seconds))
        samples["task CPU ms", variant].append(get_last_query(connection)["cpu_microseconds"] / 1000)
        return result

    with open_freight_cluster(options) as (dataset, cluster):
        sql = Request(query, dataset.generate_route_plan(0), dataset.generate_daily_plan()).render_sql()
        for round_index in range(options.round_count):
            # A new user has no cached results. The untimed run warms the column caches and uploads the plan.
            with connect_warehouse(cluster.endpoint, cluster.create_token(f"user-{round_index}"), threads=2) as client:
                fetch_result(client, sql)
                measure_query("cache off", client)
                measure_query("first run", client.execute("SET splitplan_result_cache = true"))
                cluster.load_files("shipments", dataset.generate_batch(round_index))
                result = measure_query("repeat after a commit", client)
                measure_query("repeat without a commit", client)
                assert_results_equal(result, fetch_result(client.execute("SET splitplan_result_cache = false"), sql))
    for (measure, variant), values in sorted(samples.items()):
        median = statistics.median(values)
        ratio = statistics.median(samples[measure, "first run"]) / median
        print(
            f"{measure:<15}{variant:<25}{median:8.1f} ({min(values):.1f} to {max(values):.1f})  first/this={ratio:.2f}"
        )


if __name__ == "__main__":
    main()
