"""Times the freight queries on new workers: from the object store, from their disk caches and from memory."""

import itertools
import time
from pathlib import Path

from bench.freight.workload import Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster, replace_workers
from bench.testbed import get_cpu_seconds
from harness.cluster import BINARY_PATH
from harness.results import QueryResult, assert_results_equal, fetch_result


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--queries", nargs="+", default=["q01", "q02", "q04", "q07"], help="run in this order")
    parser.add_argument("--latencies-ms", type=float, nargs="+", default=[0, 30], help="of object store requests")
    parser.add_argument("--worker-binaries", type=Path, nargs="+", default=[BINARY_PATH], help="builds to compare")
    options = parser.parse_args()
    queries = {query.name: query for query in list_queries()}
    first_results: dict[str, QueryResult] = {}

    def measure_queries(source: str) -> None:
        cells = []
        pids = cluster.list_pids("worker")
        for name in options.queries:
            proxy.reset_counters()
            start_cpu_seconds, start_time = get_cpu_seconds(pids), time.monotonic()
            result = fetch_result(client, Request(queries[name], *plan_paths).render_sql())
            seconds, cpu_seconds = time.monotonic() - start_time, get_cpu_seconds(pids) - start_cpu_seconds
            cells.append(f"{name} {seconds:5.2f} s {cpu_seconds:5.2f} CPU s {proxy.bytes_downloaded / 1e6:4.0f} MB")
            assert_results_equal(result, first_results.setdefault(name, result))
        print(f"{source:<14}", *cells, binary_path, sep=" | ", flush=True)

    with open_freight_cluster(options) as (dataset, cluster), cluster.connect_client(threads=2) as client:
        plan_paths = dataset.generate_route_plan(0), dataset.generate_daily_plan()
        for _, binary_path in itertools.product(range(options.round_count), options.worker_binaries):
            for latency_ms in options.latencies_ms:
                with replace_workers(cluster, {}, latency_ms / 1000, binary_path=binary_path) as proxy:
                    measure_queries(f"store, {latency_ms:g} ms")
            with replace_workers(cluster, {}, keeps_disk_cache=True, binary_path=binary_path) as proxy:
                measure_queries("disk")
                measure_queries("memory")


if __name__ == "__main__":
    main()
