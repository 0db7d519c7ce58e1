"""Times each freight query alone, alternately on a cluster and on DuckDB 2.0.1, and checks every answer."""

import random
import statistics
import time
from contextlib import closing

import duckdb

from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Query, Request, list_queries
from bench.peer.duckdb_peer import PeerConnection, PeerServer, run_peer
from bench.testbed import Testbed, create_argument_parser, create_testbed, get_cpu_seconds, restrict_cores
from harness.cluster import connect_warehouse
from harness.proxy import CountingProxy
from harness.results import assert_results_equal, compute_download_bound, fetch_result

Measurement = dict[str, float]
CLIENT_THREAD_COUNT = 8
# Work that follows the response, such as releasing the query's state, counts toward the query's CPU time.
SETTLE_SECONDS = 0.01


def measure_cluster(
    testbed: Testbed, proxy: CountingProxy, connection: duckdb.DuckDBPyConnection, request: Request
) -> Measurement:
    pids = testbed.cluster.list_pids()
    proxy.reset_counters()
    start_cpu_seconds, start_time = get_cpu_seconds(pids), time.monotonic()
    result = fetch_result(connection, request.render_sql())
    latency_seconds = time.monotonic() - start_time
    time.sleep(SETTLE_SECONDS)
    measurement = {
        "rows": len(result.rows),
        "latency ms": 1000 * latency_seconds,
        "CPU ms": 1000 * (get_cpu_seconds(pids) - start_cpu_seconds),
        "bytes up": proxy.bytes_uploaded,
        "bytes down": proxy.bytes_downloaded,
    }
    assert proxy.bytes_downloaded <= compute_download_bound(result), f"{request} exceeds the download bound"
    assert_results_equal(result, testbed.reference.compute_result(request, testbed.dataset.row_count))
    return measurement


def measure_peer(peer: PeerServer, connection: PeerConnection, request: Request) -> Measurement:
    start_cpu_seconds, start_time = get_cpu_seconds([peer.pid]), time.monotonic()
    row_count = connection.run_sql(request.render_sql(use_tables=True))
    return {
        "rows": row_count,
        "peer latency ms": 1000 * (time.monotonic() - start_time),
        "peer CPU ms": 1000 * (get_cpu_seconds([peer.pid]) - start_cpu_seconds),
    }


def measure_queries(testbed: Testbed, repeat_count: int) -> dict[Query, list[Measurement]]:
    """Each query first runs untimed with the widest date range, which warms the caches of both systems."""
    plan_paths = testbed.dataset.generate_route_plan(0), testbed.dataset.generate_daily_plan()
    generator = random.Random(testbed.dataset.seed)
    measurements: dict[Query, list[Measurement]] = {}
    with (
        restrict_cores(testbed.client_cores),
        run_peer(testbed.peer_database_path, testbed.server_cores) as peer,
        closing(PeerConnection(peer.port)) as peer_connection,
        CountingProxy(testbed.cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, testbed.cluster.token, threads=CLIENT_THREAD_COUNT) as connection,
    ):
        peer_connection.load_plans(plan_paths)
        for query in list_queries():
            runs = []
            for shift in [MAX_DATE_SHIFT_DAYS, *generator.sample(range(MAX_DATE_SHIFT_DAYS), repeat_count)]:
                request = Request(query, *plan_paths, shift)
                cluster_measurement = measure_cluster(testbed, proxy, connection, request)
                peer_measurement = measure_peer(peer, peer_connection, request)
                assert cluster_measurement["rows"] == peer_measurement["rows"], (
                    f"the peer's row count differs for {request}"
                )
                runs.append(cluster_measurement | peer_measurement)
            measurements[query] = runs[1:]
    return measurements


def print_row(label: str, values: Measurement, suffix: str = "") -> None:
    cells = [f"{value:>16,.{1 if name.endswith('ms') else 0}f}" for name, value in values.items()]
    print(f"{label:<15}{''.join(cells)}{values['peer CPU ms'] / values['CPU ms']:>16.2f} {suffix}")


def print_report(measurements: dict[Query, list[Measurement]]) -> None:
    names = [name for name in next(iter(measurements.values()))[0] if name != "rows"]
    print(f"{'median':<15}{''.join(f'{name:>16}' for name in names)}{'peer/ours CPU':>16} (range)")
    medians = {}
    for query, runs in measurements.items():
        medians[query] = {name: statistics.median(run[name] for run in runs) for name in names}
        ratios = [run["peer CPU ms"] / run["CPU ms"] for run in runs]
        print_row(query.name, medians[query], f"({min(ratios):.2f} to {max(ratios):.2f})")
    for label, queries in (("short", [query for query in medians if query.is_short]), ("all", list(medians))):
        weights = [query.weight for query in queries]
        means = {name: statistics.fmean([medians[query][name] for query in queries], weights) for name in names}
        print_row(f"weighted {label}", means)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--repeat-count", type=int, default=7, help="timed runs of each query, each with new dates")
    options = parser.parse_args()
    with create_testbed(options) as testbed:
        print_report(measure_queries(testbed, options.repeat_count))


if __name__ == "__main__":
    main()
