"""Runs the freight traffic alternately on a cluster and on DuckDB 2.0.1, at peak and under steady load."""

import argparse
import functools
import itertools
import json
import os
import random
import statistics
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from pathlib import Path

from bench.five_minute_queries import list_five_minute_queries
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Query, Request, list_queries
from bench.freight.writer import BatchWriter, create_cluster_writer
from bench.load_generator import Arrival, LoadGenerator, Response
from bench.peer.duckdb_peer import PeerConnection, run_peer
from bench.sessions import ClusterSession, PeerSession
from bench.testbed import (
    Testbed,
    create_argument_parser,
    create_testbed,
    get_cpu_seconds,
    get_peak_resident_mib,
    restrict_cores,
)
from bench.traffic_mix import TrafficMix, repeat_arrivals
from bench.traffic_summary import Summary, print_table, summarize_commits, summarize_queries, summarize_responses
from harness.cluster import connect_plain_duckdb, quote_literal
from harness.results import assert_results_equal


@dataclass
class System:
    name: str
    generator: LoadGenerator
    writer: BatchWriter
    list_pids_by_role: Callable[[], dict[str, list[int]]]
    peak_request_count: int


def print_summary(summary: Summary) -> Summary:
    print(json.dumps(summary), flush=True)
    return summary


class TrafficBenchmark:
    def __init__(self, testbed: Testbed, options: argparse.Namespace, stack: ExitStack) -> None:
        self._testbed = testbed
        self._options = options
        self._random = random.Random(options.seed)
        self._mix = TrafficMix(testbed.dataset, options.session_count)
        self._plan_paths = testbed.dataset.generate_route_plans(range(options.session_count))
        self._daily_plan_path = testbed.dataset.generate_daily_plan()
        # Parsing the CSV file for each answer would take most of the time of the check.
        self._parsed_daily_plan_path = testbed.cluster.data_directory.with_name("daily_plan.parquet")
        connect_plain_duckdb().execute(
            f"COPY (FROM {quote_literal(self._daily_plan_path)}) TO {quote_literal(self._parsed_daily_plan_path)}"
        )
        with restrict_cores(testbed.client_cores):
            self._systems = [self._start_cluster_clients(stack)]
            if not options.skip_peer:
                self._systems.append(self._start_peer_clients(stack))
        self._warm_sessions()

    def run_peak_round(self) -> list[Summary]:
        """Runs new requests in a closed loop. The peer runs a prefix of them, in which each query has its share."""
        prefix_count = self._systems[-1].peak_request_count
        arrivals = self._draw_arrivals(prefix_count, self._systems)
        arrivals += self._draw_arrivals(self._options.request_count - prefix_count, self._systems[:1])
        summaries = [self._measure_system(system, arrivals[: system.peak_request_count]) for system in self._systems]
        self._delete_new_plans(arrivals)
        return summaries

    def run_steady_round(self, arrival_rate: float, includes_peer: bool) -> list[Summary]:
        """Runs new requests as Poisson arrivals."""
        systems = self._systems if includes_peer else self._systems[:1]
        request_count = max(100, int(round(arrival_rate * self._options.steady_seconds, -2)))
        arrivals = self._draw_arrivals(request_count, systems)
        gaps_seconds = [self._random.expovariate(arrival_rate) for _ in arrivals]
        summaries = [self._measure_system(system, arrivals, arrival_rate, gaps_seconds) for system in systems]
        self._delete_new_plans(arrivals)
        return summaries

    def run_five_minute_round(self) -> Summary:
        """Keeps the cluster at peak until the three five-minute queries have finished, and checks their answers."""
        system, cluster = self._systems[0], self._testbed.cluster

        def run_query(query: Query) -> Response:
            session = ClusterSession(cluster.endpoint, cluster.create_token(query.name))
            request = Request(query, self._plan_paths[0], self._daily_plan_path)
            response = Response(Arrival(0, request, keeps_result=True), time.monotonic())
            session.run_request(response)
            return response

        queries = list_five_minute_queries(self._options.scenario_count)
        arrivals = self._draw_arrivals(self._options.request_count, [system])
        endless_arrivals = repeat_arrivals(arrivals, set(self._plan_paths), cluster.data_directory.with_name("plans"))
        with ThreadPoolExecutor() as executor:
            with restrict_cores(self._testbed.client_cores):
                futures = [executor.submit(run_query, entry.query) for entry in queries]
            summary = self._measure_system(
                system, itertools.takewhile(lambda _: not all(future.done() for future in futures), endless_arrivals)
            )
        self._delete_new_plans(arrivals)
        for entry, future in zip(queries, futures, strict=True):
            response = future.result()
            response.arrival = Arrival(0, replace(response.arrival.request, query=entry.reference_query))
            checked_count = self._check_answers([response], system.writer)
            seconds = round(response.end_time - response.start_time)
            cpu_seconds = round(response.task_cpu_ms / 1000)
            print_summary(
                {
                    "query": entry.query.name,
                    "seconds": seconds,
                    "cpu_seconds": cpu_seconds,
                    "checked_count": checked_count,
                }
            )
        return summary

    def run_unloaded_commits(self) -> None:
        writer = self._systems[0].writer
        writer.commit_seconds.clear()
        with restrict_cores(self._testbed.client_cores):
            for _ in range(self._options.unloaded_commit_count):
                writer.write_batch()
        print_summary({"system": self._systems[0].name, "arrival_rate": 0} | summarize_commits(writer.commit_seconds))

    def _start_cluster_clients(self, stack: ExitStack) -> System:
        cluster, options = self._testbed.cluster, self._options
        users = [f"analyst-{index}" for index in range(options.session_count)]
        with ThreadPoolExecutor() as executor:
            tokens = list(executor.map(cluster.create_token, users))
        factories = [
            functools.partial(ClusterSession, cluster.endpoint, token, options.result_cache) for token in tokens
        ]
        generator = stack.enter_context(LoadGenerator(factories, len(self._testbed.client_cores)))
        writer = create_cluster_writer(self._testbed.dataset, cluster, options.commit_interval)

        def list_pids_by_role() -> dict[str, list[int]]:
            return {process["role"]: cluster.list_pids(process["role"]) for process in cluster.processes}

        return System("splitplan", generator, writer, list_pids_by_role, options.request_count)

    def _start_peer_clients(self, stack: ExitStack) -> System:
        testbed, options = self._testbed, self._options
        peer = stack.enter_context(
            run_peer(testbed.peer_database_path, testbed.server_cores, options.peer_admission_limit)
        )
        self._peer_connection = connection = stack.enter_context(closing(PeerConnection(peer.port)))
        connection.load_plans(self._plan_paths)
        factories = [functools.partial(PeerSession, peer.port)] * options.session_count
        generator = stack.enter_context(LoadGenerator(factories, process_count=1))
        writer = BatchWriter(
            testbed.dataset,
            lambda path: connection.run_sql(f"INSERT INTO wh.shipments FROM {quote_literal(path)}"),
            options.commit_interval,
        )
        request_count = min(options.peer_request_count, options.request_count)
        return System("DuckDB 2.0.1", generator, writer, lambda: {"peer": [peer.pid]}, request_count)

    def _warm_sessions(self) -> None:
        """Runs every query over the widest date range, and one query in each session."""
        queries = list_queries()
        pairs = [(0, query) for query in queries] + [(index, queries[0]) for index in range(len(self._plan_paths))]
        arrivals = [
            Arrival(index, Request(query, self._plan_paths[index], self._daily_plan_path, MAX_DATE_SHIFT_DAYS))
            for index, query in pairs
        ]
        for system in self._systems:
            system.generator.run_closed_loop(arrivals, concurrency=8)

    def _draw_arrivals(self, request_count: int, systems: list[System]) -> list[Arrival]:
        arrivals = self._mix.draw_arrivals(request_count, self._options.checked_share)
        if len(systems) > 1:
            self._peer_connection.load_plans(self._list_new_plans(arrivals))
        return arrivals

    def _list_new_plans(self, arrivals: list[Arrival]) -> set[Path]:
        return {arrival.request.route_plan_path for arrival in arrivals} - set(self._plan_paths)

    def _delete_new_plans(self, arrivals: list[Arrival]) -> None:
        for path in self._list_new_plans(arrivals):
            path.unlink()

    def _measure_system(
        self,
        system: System,
        arrivals: Iterable[Arrival],
        arrival_rate: float | None = None,
        gaps_seconds: list[float] | None = None,
    ) -> Summary:
        os.sync()  # Otherwise the servers' fsync calls wait for the plan files that were just generated.
        system.writer.commit_seconds.clear()
        pids_by_role = system.list_pids_by_role() | {"client": system.generator.list_pids()}
        start_cpu_seconds = {role: get_cpu_seconds(pids) for role, pids in pids_by_role.items()}
        with restrict_cores(self._testbed.client_cores), system.writer:
            if gaps_seconds:
                responses = system.generator.run_open_loop(list(arrivals), gaps_seconds)
            else:
                responses = system.generator.run_closed_loop(arrivals, self._options.concurrency)
        cpu_seconds = {role: get_cpu_seconds(pids) - start_cpu_seconds[role] for role, pids in pids_by_role.items()}
        return print_summary(
            {
                "system": system.name,
                "arrival_rate": arrival_rate,
                **summarize_responses(responses, sum(cpu_seconds.values()) - cpu_seconds["client"]),
                **summarize_commits(system.writer.commit_seconds),
                "role_cpu_ms": {role: round(1000 * value / len(responses), 1) for role, value in cpu_seconds.items()},
                "role_peak_mib": {role: max(map(get_peak_resident_mib, pids)) for role, pids in pids_by_role.items()},
                "query_p50_p99_cpu_ms": summarize_queries(responses),
                "checked_count": self._check_answers(responses, system.writer),
            }
        )

    def _check_answers(self, responses: list[Response], writer: BatchWriter) -> int:
        reference = self._testbed.reference
        reference.add_batches(len(writer.snapshot_ids))

        def check_answer(response: Response) -> bool:
            if response.result:
                request = replace(response.arrival.request, daily_plan_path=self._parsed_daily_plan_path)
                row_count = writer.get_row_count(response.snapshot_id)
                assert_results_equal(response.result, reference.compute_result(request, row_count))
            return response.result is not None

        with ThreadPoolExecutor(16) as executor:
            return sum(executor.map(check_answer, responses))


def create_traffic_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_argument_parser(description)
    parser.add_argument("--session-count", type=int, default=400, help="client sessions")
    parser.add_argument("--concurrency", type=int, default=150, help="queries in flight at peak")
    parser.add_argument("--round-count", type=int, default=3, help="rounds at peak")
    parser.add_argument("--request-count", type=int, default=5000, help="the cluster's requests in a peak round")
    parser.add_argument("--peer-request-count", type=int, default=1000, help="the peer's requests in a peak round")
    parser.add_argument("--peer-admission-limit", type=int, default=8, help="queries that the peer runs at once")
    parser.add_argument("--skip-peer", action="store_true", help="measure only the cluster")
    parser.add_argument("--steady-seconds", type=float, default=30, help="duration of an open-loop round")
    parser.add_argument(
        "--load-factors",
        type=float,
        nargs="*",
        default=[0.7] * 3,
        help="one open-loop round for each value, at that multiple of the peer's peak throughput (the cluster's with "
        "--skip-peer); the peer does not run above 1",
    )
    parser.add_argument("--result-cache", action="store_true", help="turn the partial-result cache on")
    parser.add_argument("--checked-share", type=float, default=1, help="share of the answers to check")
    parser.add_argument("--commit-interval", type=float, default=10, help="seconds between the writer's commits")
    parser.add_argument("--scenario-count", type=int, help="adds a peak round with five-minute queries of this cost")
    parser.add_argument("--unloaded-commit-count", type=int, help="adds a round of this many commits without queries")
    return parser


def main() -> None:
    options = create_traffic_parser(__doc__).parse_args()
    with create_testbed(options, includes_peer=not options.skip_peer) as testbed, ExitStack() as stack:
        benchmark = TrafficBenchmark(testbed, options, stack)
        peak_rounds = [benchmark.run_peak_round() for _ in range(options.round_count)]
        summaries = list(itertools.chain(*peak_rounds))
        for load_factor in options.load_factors:
            peak_rate = statistics.median(peak_round[-1]["queries_per_second"] for peak_round in peak_rounds)
            summaries += benchmark.run_steady_round(round(load_factor * peak_rate, 1), includes_peer=load_factor <= 1)
        if options.scenario_count:
            summaries.append(benchmark.run_five_minute_round())
        if options.unloaded_commit_count:
            benchmark.run_unloaded_commits()
        print_table(summaries)


if __name__ == "__main__":
    main()
