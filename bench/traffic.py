"""Runs the freight traffic alternately on a cluster and on DuckDB 2.0.1, at peak and under steady load."""

import argparse
import functools
import json
import math
import random
import statistics
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from typing import Any

from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.freight.writer import BatchWriter, create_cluster_writer
from bench.load_generator import Arrival, LoadGenerator, Response
from bench.peer.duckdb_peer import PeerConnection, run_peer
from bench.sessions import ClusterSession, PeerSession
from bench.testbed import Testbed, create_argument_parser, create_testbed, get_cpu_seconds, restrict_cores
from bench.traffic_mix import TrafficMix
from harness.cluster import quote_literal
from harness.results import assert_results_equal

COMMIT_INTERVAL_SECONDS = 10

Summary = dict[str, Any]


@dataclass
class System:
    name: str
    generator: LoadGenerator
    writer: BatchWriter
    pids: list[int]


def compute_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def summarize_responses(responses: list[Response], cpu_seconds: float) -> Summary:
    """Throughput includes the time in which the last requests drain. A failed request has infinite latency."""
    duration = max(response.end_time for response in responses) - min(response.start_time for response in responses)
    summary = {"queries_per_second": len(responses) / duration, "cpu_ms": 1000 * cpu_seconds / len(responses)}
    for label, is_short in (("short", True), ("long", False)):
        latencies = [
            math.inf if response.error else 1000 * (response.end_time - response.start_time)
            for response in responses
            if response.arrival.request.query.is_short == is_short
        ]
        summary[f"{label}_p50_ms"] = compute_percentile(latencies, 0.5)
        summary[f"{label}_p99_ms"] = compute_percentile(latencies, 0.99)
    summary["bytes_up"] = statistics.fmean(response.bytes_uploaded for response in responses)
    summary["bytes_down"] = statistics.fmean(response.bytes_downloaded for response in responses)
    errors = [response.error for response in responses if response.error]
    return {name: round(value, 1) for name, value in summary.items()} | {
        "error_count": len(errors),
        "errors": errors[:2],
    }


def summarize_queries(responses: list[Response]) -> dict[str, list[int]]:
    """Returns the p50 and p99 latency of each query, in milliseconds."""
    latencies: dict[str, list[float]] = {query.name: [] for query in list_queries()}
    for response in responses:
        latencies[response.arrival.request.query.name].append(1000 * (response.end_time - response.start_time))
    return {
        name: [round(compute_percentile(values, fraction)) for fraction in (0.5, 0.99)]
        for name, values in latencies.items()
    }


class TrafficBenchmark:
    def __init__(self, testbed: Testbed, options: argparse.Namespace, stack: ExitStack) -> None:
        self._testbed = testbed
        self._options = options
        self._random = random.Random(options.seed)
        self._mix = TrafficMix(testbed.dataset, options.session_count)
        self._plan_paths = testbed.dataset.generate_route_plans(range(options.session_count))
        self._daily_plan_path = testbed.dataset.generate_daily_plan()
        with restrict_cores(testbed.client_cores):
            self._systems = [self._start_cluster_clients(stack)]
            if not options.skip_peer:
                self._systems.append(self._start_peer_clients(stack))
        self._warm_caches()

    def run_round(self, arrival_rate: float | None = None) -> list[Summary]:
        """Runs one new list of requests on each system, in a closed loop or as Poisson arrivals at `arrival_rate`."""
        arrivals = self._mix.draw_arrivals(
            self._options.steady_request_count if arrival_rate else self._options.request_count,
            self._options.checked_share,
        )
        new_plan_paths = {arrival.request.route_plan_path for arrival in arrivals} - set(self._plan_paths)
        if not self._options.skip_peer:
            self._peer_connection.load_plans(new_plan_paths)
        gaps_seconds = [self._random.expovariate(arrival_rate) for _ in arrivals] if arrival_rate else None
        summaries = []
        for system in self._systems:
            summary = {"system": system.name, "arrival_rate": arrival_rate}
            summaries.append(summary | self._measure_system(system, arrivals, gaps_seconds))
            print(json.dumps(summaries[-1]), flush=True)
        for path in new_plan_paths:
            path.unlink()
        return summaries

    def _start_cluster_clients(self, stack: ExitStack) -> System:
        cluster = self._testbed.cluster
        users = [f"analyst-{index}" for index in range(self._options.session_count)]
        with ThreadPoolExecutor() as executor:
            tokens = list(executor.map(cluster.create_token, users))
        factories = [functools.partial(ClusterSession, cluster.endpoint, token) for token in tokens]
        generator = stack.enter_context(LoadGenerator(factories, len(self._testbed.client_cores)))
        writer = create_cluster_writer(self._testbed.dataset, cluster, COMMIT_INTERVAL_SECONDS)
        return System("splitplan", generator, writer, cluster.list_pids())

    def _start_peer_clients(self, stack: ExitStack) -> System:
        testbed, admission_limit = self._testbed, self._options.peer_admission_limit
        peer = stack.enter_context(run_peer(testbed.peer_database_path, testbed.server_cores, admission_limit))
        self._peer_connection = connection = stack.enter_context(closing(PeerConnection(peer.port)))
        connection.load_plans(self._plan_paths)
        factories = [functools.partial(PeerSession, peer.port)] * self._options.session_count
        generator = stack.enter_context(LoadGenerator(factories, process_count=1))
        writer = BatchWriter(
            testbed.dataset,
            lambda path: connection.run_sql(f"INSERT INTO wh.shipments FROM {quote_literal(path)}"),
            COMMIT_INTERVAL_SECONDS,
        )
        return System("DuckDB 2.0.1", generator, writer, [peer.pid])

    def _warm_caches(self) -> None:
        """Runs every query over the widest date range, and one query in each session."""
        queries = list_queries()
        pairs = [(0, query) for query in queries] + [(index, queries[0]) for index in range(len(self._plan_paths))]
        arrivals = [
            Arrival(index, Request(query, self._plan_paths[index], self._daily_plan_path, MAX_DATE_SHIFT_DAYS))
            for index, query in pairs
        ]
        for system in self._systems:
            system.generator.run_closed_loop(arrivals, concurrency=8)

    def _measure_system(self, system: System, arrivals: list[Arrival], gaps_seconds: list[float] | None) -> Summary:
        system.writer.commit_seconds.clear()
        start_cpu_seconds = get_cpu_seconds(system.pids)
        start_client_cpu_seconds = get_cpu_seconds(system.generator.list_pids())
        with restrict_cores(self._testbed.client_cores), system.writer:
            if gaps_seconds:
                responses = system.generator.run_open_loop(arrivals, gaps_seconds)
            else:
                responses = system.generator.run_closed_loop(arrivals, self._options.concurrency)
        summary = summarize_responses(responses, get_cpu_seconds(system.pids) - start_cpu_seconds)
        client_cpu_seconds = get_cpu_seconds(system.generator.list_pids()) - start_client_cpu_seconds
        summary["client_cpu_ms"] = round(1000 * client_cpu_seconds / len(responses), 1)
        summary["query_p50_p99_ms"] = summarize_queries(responses)
        summary["max_commit_ms"] = round(1000 * max(system.writer.commit_seconds))
        return summary | {"checked_count": self._check_answers(responses, system.writer)}

    def _check_answers(self, responses: list[Response], writer: BatchWriter) -> int:
        reference = self._testbed.reference
        reference.add_batches(len(writer.snapshot_ids))

        def check_answer(response: Response) -> bool:
            if response.result:
                row_count = writer.get_row_count(response.snapshot_id)
                assert_results_equal(response.result, reference.compute_result(response.arrival.request, row_count))
            return response.result is not None

        with ThreadPoolExecutor(8) as executor:
            return sum(executor.map(check_answer, responses))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--session-count", type=int, default=400, help="client sessions")
    parser.add_argument("--concurrency", type=int, default=150, help="queries in flight at peak")
    parser.add_argument("--request-count", type=int, default=2000, help="requests of a peak round")
    parser.add_argument("--steady-request-count", type=int, default=1000, help="requests of an open-loop round")
    parser.add_argument("--round-count", type=int, default=3, help="rounds at peak")
    parser.add_argument("--peer-admission-limit", type=int, default=4, help="queries that the peer runs at once")
    parser.add_argument("--skip-peer", action="store_true", help="measure only the cluster")
    parser.add_argument("--checked-share", type=float, default=1, help="share of the answers to check")
    parser.add_argument(
        "--load-factors",
        type=float,
        nargs="*",
        default=[0.7] * 3,
        help="one open-loop round for each value, at that multiple of the last system's peak throughput",
    )
    options = parser.parse_args()
    with create_testbed(options) as testbed, ExitStack() as stack:
        benchmark = TrafficBenchmark(testbed, options, stack)
        peak_rate = statistics.median(
            benchmark.run_round()[-1]["queries_per_second"] for _ in range(options.round_count)
        )
        for load_factor in options.load_factors:
            benchmark.run_round(round(load_factor * peak_rate, 1))


if __name__ == "__main__":
    main()
