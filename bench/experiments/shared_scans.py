"""Compares independent with shared long scans. Requires a build of 824e0f1 with shared_scans.patch."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from bench.freight.workload import Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster, replace_workers
from bench.testbed import get_cpu_seconds
from harness.results import QueryResult, assert_results_equal, fetch_result

SCANNED_BYTES_PER_ROW = 8
START_INTERVAL_SECONDS = 0.1


def count_read_bytes(pids: list[int]) -> int:
    return sum(psutil.Process(pid).io_counters().read_chars for pid in pids)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--session-count", type=int, default=12, help="sessions that run q07, each with its own plan")
    parser.add_argument("--repeat-count", type=int, default=4, help="executions per session in each measurement")
    options = parser.parse_args()
    query = next(query for query in list_queries() if query.name == "q07")
    expected_results: dict[int, QueryResult] = {}

    def run_session(analyst: int) -> None:
        sql = Request(query, dataset.generate_route_plan(analyst), dataset.generate_daily_plan()).render_sql()
        with cluster.connect_client(threads=2) as client:
            time.sleep(analyst * START_INTERVAL_SECONDS)
            for _ in range(options.repeat_count):
                result = fetch_result(client, sql)
                assert_results_equal(result, expected_results.setdefault(analyst, result))

    with open_freight_cluster(options) as (dataset, cluster), ThreadPoolExecutor(options.session_count) as executor:
        for _, share, design in itertools.product(range(options.round_count), (4, 0.25), ("independent", "shared")):
            os.environ["SPLITPLAN_SHARED_SCANS"] = "1"
            if design == "independent":
                del os.environ["SPLITPLAN_SHARED_SCANS"]
            byte_count = int(share * SCANNED_BYTES_PER_ROW * options.row_count / options.workers)
            with replace_workers(cluster, {"memory_cache_bytes": byte_count}, keeps_disk_cache=True):
                pids = cluster.list_pids("worker")
                run_session(0)
                start_cpu_seconds, start_bytes = get_cpu_seconds(pids), count_read_bytes(pids)
                list(executor.map(run_session, range(options.session_count)))
                query_count = options.session_count * options.repeat_count
                cpu_ms = 1000 * (get_cpu_seconds(pids) - start_cpu_seconds) / query_count
                megabytes = (count_read_bytes(pids) - start_bytes) / 1e6 / query_count
            print(f"memory/scan={share} {design} cpu_ms={cpu_ms:.0f} read_megabytes={megabytes:.0f}", flush=True)


if __name__ == "__main__":
    main()
