"""Compares hedging alone with work stealing while one worker is slow."""

import itertools
import os
import signal
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from bench.freight.workload import Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster
from bench.testbed import get_cpu_seconds
from harness.cluster import LocalCluster, get_last_query
from harness.results import QueryResult, assert_results_equal, fetch_result

# Shorter than the time after which a probe declares a worker unresponsive.
THROTTLE_PERIOD_SECONDS = 0.02
SPEEDS = (1, 0.7, 0.25)


@contextmanager
def throttle_process(pid: int, speed: float) -> Iterator[None]:
    """Lets the process run for the share `speed` of the time."""

    def send_signals() -> None:
        while speed < 1 and not stop_event.wait(speed * THROTTLE_PERIOD_SECONDS):
            os.kill(pid, signal.SIGSTOP)
            time.sleep((1 - speed) * THROTTLE_PERIOD_SECONDS)
            os.kill(pid, signal.SIGCONT)

    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(send_signals)
        try:
            yield
        finally:
            stop_event.set()


def measure_query(cluster: LocalCluster, sql: str, expected_results: dict[str, QueryResult], repeat_count: int) -> str:
    latencies_ms, moved_task_count = [], 0
    with cluster.connect_client(threads=2) as client:
        expected = expected_results.setdefault(sql, fetch_result(client, sql))
        start_cpu_seconds = get_cpu_seconds(cluster.list_pids("coordinator"))
        for _ in range(repeat_count):
            start_time = time.monotonic()
            result = fetch_result(client, sql)
            latencies_ms.append(1000 * (time.monotonic() - start_time))
            moved_task_count += get_last_query(client)["retry_count"]
            assert_results_equal(result, expected)
    cpu_ms = 1000 * (get_cpu_seconds(cluster.list_pids("coordinator")) - start_cpu_seconds) / repeat_count
    return (
        f"median_ms={statistics.median(latencies_ms):.0f} max_ms={max(latencies_ms):.0f} "
        f"coordinator_cpu_ms={cpu_ms:.1f} moved_tasks={moved_task_count / repeat_count:.1f}"
    )


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--queries", nargs="+", default=["q02", "q10"])
    parser.add_argument("--repeat-count", type=int, default=7, help="executions in each measurement")
    options = parser.parse_args()
    queries = [query for query in list_queries() if query.name in options.queries]
    expected_results: dict[str, QueryResult] = {}
    with open_freight_cluster(options) as (dataset, cluster):
        plan_paths = dataset.generate_route_plan(0), dataset.generate_daily_plan()
        for _, design in itertools.product(range(options.round_count), ("stealing", "hedging")):
            os.environ["SPLITPLAN_WORK_STEALING"] = "1"
            if design == "hedging":
                del os.environ["SPLITPLAN_WORK_STEALING"]
            cluster.kill_process("coordinator-0")
            cluster.start_processes()
            for speed, query in itertools.product(SPEEDS, queries):
                with throttle_process(cluster.get_pid("worker-0"), speed):
                    sql = Request(query, *plan_paths).render_sql()
                    summary = measure_query(cluster, sql, expected_results, options.repeat_count)
                print(f"{query.name} speed={speed} {design} {summary}", flush=True)


if __name__ == "__main__":
    main()
