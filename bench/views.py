"""Runs a workload with and without the materialized views that `suggest --apply` creates after a warm-up."""

import json
import statistics
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.testbed import Testbed, create_testbed, raise_on_sigterm, report_duration, wait_for_idle_cluster
from bench.traffic import TrafficBenchmark, create_traffic_parser
from bench.traffic_mix import TrafficMix
from bench.traffic_summary import print_table
from bench.workload import Request, Workload
from harness.cluster import LocalCluster, get_last_query
from harness.results import fetch_result

WARM_UP_STREAM, SERIAL_STREAM = 1, 2
SERIAL_REQUEST_COUNT = 200
# Cluster settings under which only the benchmark creates and drops views.
MANUAL_VIEW_SETTINGS_PATH = Path(__file__).with_name("manual_views.json")


def draw_requests(workload: Workload, stream_index: int) -> list[Request]:
    """Each stream has its own seed and analysts, and so does the traffic."""
    sessions = range(10_000 * stream_index, 10_000 * stream_index + 20)
    arrivals = TrafficMix(workload, sessions.stop, sessions, stream_index).draw_arrivals(SERIAL_REQUEST_COUNT)
    return [arrival.request for arrival in arrivals]


def create_suggested_views(cluster: LocalCluster, workload: Workload) -> list[dict[str, Any]]:
    with cluster.connect_client(threads=2) as client:
        for request in draw_requests(workload, WARM_UP_STREAM):
            client.execute(request.render_sql()).fetchall()
    with report_duration("Create the suggested views"):
        cluster.run_command("materialized-view", "suggest", "--apply")
    views: list[dict[str, Any]] = json.loads(cluster.run_command("materialized-view", "list").stdout)
    for view in views:
        print(f"{view['byte_count'] / view['table_byte_count']:.2%} {view['query']}", flush=True)
    return views


def compare_queries(testbed: Testbed) -> None:
    """Prints each query's mean task CPU time in the second of two runs, and checks every answer."""
    samples = defaultdict(list)
    with testbed.cluster.connect_client(threads=2) as client:
        for request in draw_requests(testbed.workload, SERIAL_STREAM):
            sample = []
            for uses_views in (False, True):
                client.execute(f"SET splitplan_use_materialized_views = {uses_views}")
                client.execute(request.render_sql()).fetchall()
                result = fetch_result(client, request.render_sql())
                summary = get_last_query(client)
                testbed.reference.check_result(result, request, testbed.workload.row_count)
                sample.append(summary["cpu_microseconds"] / 1000)
            samples[request.query.name].append([*sample, bool(summary["materialized_views"])])
    print("query cpu_ms_without_views cpu_ms_with_views share_that_used_a_view")
    all_rows = [row for query_rows in samples.values() for row in query_rows]
    for name, rows in [*sorted(samples.items()), ("all", all_rows)]:
        print(name, *(f"{statistics.fmean(values):.2f}" for values in zip(*rows, strict=True)), flush=True)


def main() -> None:
    raise_on_sigterm()
    parser = create_traffic_parser(__doc__)
    parser.set_defaults(skip_peer=True, **{"--settings": MANUAL_VIEW_SETTINGS_PATH})
    options = parser.parse_args()
    with create_testbed(options, includes_peer=False) as testbed, ExitStack() as stack:
        views = create_suggested_views(testbed.cluster, testbed.workload)
        compare_queries(testbed)
        benchmark = TrafficBenchmark(testbed, options, stack)
        summaries = []
        for uses_views in (True, False) * options.round_count:
            for view in views:
                arguments = ("create", view["name"], "--query", view["query"]) if uses_views else ("drop", view["name"])
                testbed.cluster.run_command("materialized-view", *arguments)
            wait_for_idle_cluster(testbed.cluster)
            summaries.append(benchmark.run_peak_round()[0] | {"system": "views on" if uses_views else "views off"})
        print_table(summaries)


if __name__ == "__main__":
    main()
