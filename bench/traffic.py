"""Runs a workload's traffic alternately on a cluster and on DuckDB 2.0.1, at peak and under steady load."""

import argparse
import functools
import itertools
import json
import os
import random
import statistics
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from pathlib import Path

from bench.five_minute_queries import list_five_minute_queries
from bench.load_generator import Arrival, LoadGenerator, Response
from bench.peer.duckdb_peer import PeerConfiguration, PeerConnection, parse_peer_configuration, run_peer
from bench.sessions import ClusterSession, PeerSession, repeat_requests
from bench.testbed import (
    Testbed,
    create_argument_parser,
    create_testbed,
    fetch_evicted_cpu_seconds,
    get_cpu_seconds,
    get_peak_resident_mib,
    raise_on_sigterm,
    restrict_cores,
    wait_for_idle_cluster,
)
from bench.traffic_mix import TrafficMix, repeat_arrivals
from bench.traffic_summary import (
    Summary,
    omit_ramp_up,
    print_table,
    summarize_commits,
    summarize_queries,
    summarize_responses,
)
from bench.workload import Query
from bench.writer import BatchWriter, create_cluster_writer
from harness.cluster import connect_warehouse

# Lets the runaway queries occupy the workers before the traffic starts.
RUNAWAY_LEAD_SECONDS = 5
# Cancelled runaway queries that outlast this fail the benchmark, because they would slow the next round.
CANCELLATION_TIMEOUT_SECONDS = 30


@dataclass
class System:
    name: str
    generator: LoadGenerator
    writer: BatchWriter
    list_pids_by_role: Callable[[], dict[str, list[int]]]
    peak_request_count: int
    peer_configuration: PeerConfiguration | None = None


def print_summary(summary: Summary) -> Summary:
    print(json.dumps(summary), flush=True)
    return summary


def list_read_paths(arrivals: list[Arrival]) -> set[Path]:
    return {path for arrival in arrivals for path in arrival.request.list_read_paths()}


class TrafficBenchmark:
    def __init__(self, testbed: Testbed, options: argparse.Namespace, stack: ExitStack) -> None:
        self._testbed = testbed
        self._options = options
        self._random = random.Random(options.seed)
        self._mix = TrafficMix(testbed.workload, options.session_count)
        with restrict_cores(testbed.client_cores):
            self._systems = [self._start_cluster_clients(stack)]
            if not options.skip_peer:
                self._systems += self._start_peer_clients(stack)
        self._warm_sessions()

    def run_peak_round(self) -> list[Summary]:
        """Runs new requests in a closed loop. The peer runs a prefix of them, in which each query has its share."""
        prefix_count = self._systems[-1].peak_request_count
        arrivals = self._draw_arrivals(prefix_count, self._systems)
        arrivals += self._draw_arrivals(self._options.request_count - prefix_count, self._systems[:1])
        summaries = [
            self._measure_system(system, self._limit_duration(arrivals[: system.peak_request_count]))
            for system in self._systems
        ]
        self._delete_new_files(arrivals)
        return summaries

    def run_runaway_round(self) -> Summary:
        """Runs a peak round on the cluster beside the workload's runaway queries, each of which has its own user."""
        cluster, workload = self._testbed.cluster, self._testbed.workload
        system = replace(self._systems[0], name="splitplan with runaways")
        arrivals = self._draw_arrivals(system.peak_request_count, [system])
        requests = [workload.create_warm_up_request(query, 0) for query in workload.list_runaway_queries()]
        with ExitStack() as stack, restrict_cores(self._testbed.client_cores):
            tokens = [cluster.create_token(request.query.name) for request in requests]
            connections = [
                stack.enter_context(connect_warehouse(cluster.endpoint, token, threads=1)) for token in tokens
            ]
            outcomes = stack.enter_context(repeat_requests(connections, requests))
            time.sleep(RUNAWAY_LEAD_SECONDS)
            summary = self._measure_system(system, self._limit_duration(arrivals))
            end_time = time.monotonic()
        self._delete_new_files(arrivals)
        print_summary({"runaway_outcomes": outcomes})
        wait_for_idle_cluster(cluster, CANCELLATION_TIMEOUT_SECONDS)
        print_summary({"seconds_until_idle": round(time.monotonic() - end_time, 1)})
        return summary

    def run_steady_round(self, arrival_rate: float, includes_peer: bool) -> list[Summary]:
        """Runs new requests as Poisson arrivals."""
        systems = self._systems if includes_peer else self._systems[:1]
        request_count = max(100, int(round(arrival_rate * self._options.steady_seconds, -2)))
        arrivals = self._draw_arrivals(request_count, systems)
        gaps_seconds = [self._random.expovariate(arrival_rate) for _ in arrivals]
        summaries = [self._measure_system(system, arrivals, arrival_rate, gaps_seconds) for system in systems]
        self._delete_new_files(arrivals)
        return summaries

    def run_five_minute_round(self) -> Summary:
        """Keeps the cluster at peak until the three five-minute queries have finished, and checks their answers."""
        system, cluster = self._systems[0], self._testbed.cluster

        def run_query(query: Query) -> Response:
            session = ClusterSession(cluster.endpoint, cluster.create_token(query.name))
            request = self._testbed.workload.draw_request(query, 0, self._random)
            response = Response(Arrival(0, request, keeps_result=True), time.monotonic())
            session.run_request(response)
            return response

        queries = list_five_minute_queries(self._options.scenario_count)
        arrivals = self._draw_arrivals(self._options.request_count, [system])
        endless_arrivals = repeat_arrivals(arrivals, self._session_paths, cluster.data_directory.with_name("plans"))
        with ThreadPoolExecutor() as executor:
            with restrict_cores(self._testbed.client_cores):
                futures = [executor.submit(run_query, entry.query) for entry in queries]
            summary = self._measure_system(
                system, itertools.takewhile(lambda _: not all(future.done() for future in futures), endless_arrivals)
            )
        self._delete_new_files(arrivals)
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
            functools.partial(ClusterSession, cluster.endpoint, token, options.result_cache, options.timeout)
            for token in tokens
        ]
        generator = stack.enter_context(LoadGenerator(factories, len(self._testbed.client_cores)))
        writer = create_cluster_writer(self._testbed.workload, cluster, options.commit_interval)

        def list_pids_by_role() -> dict[str, list[int]]:
            return {process["role"]: cluster.list_pids(process["role"]) for process in cluster.processes}

        return System("splitplan", generator, writer, list_pids_by_role, options.request_count)

    def _start_peer_clients(self, stack: ExitStack) -> list[System]:
        """Returns one system for each configuration. They share a server process."""
        testbed, options = self._testbed, self._options
        peer = stack.enter_context(run_peer(testbed.peer_database_path, testbed.server_cores))
        self._peer_connection = connection = stack.enter_context(closing(PeerConnection(peer.port)))
        factories = [functools.partial(PeerSession, peer.port)] * options.session_count
        generator = stack.enter_context(LoadGenerator(factories, process_count=1))
        writer = BatchWriter(
            testbed.workload,
            lambda path: connection.run_sql(testbed.workload.format_peer_append(path)),
            options.commit_interval,
        )
        request_count = min(options.peer_request_count, options.request_count)
        return [
            System(
                f"DuckDB 2.0.1 {configuration}",
                generator,
                writer,
                lambda: {"peer": [peer.pid]},
                request_count,
                configuration,
            )
            for configuration in options.peer_configurations
        ]

    def _warm_sessions(self) -> None:
        """Runs every query once, and in each session one short query on each of its local files."""
        workload, session_indexes = self._testbed.workload, range(self._options.session_count)

        def create_arrival(session_index: int, query: Query) -> Arrival:
            return Arrival(session_index, workload.create_warm_up_request(query, session_index))

        arrivals = [create_arrival(0, query) for query in workload.select_queries()]
        short_requests = [arrival.request for arrival in reversed(arrivals) if arrival.request.query.is_short]
        readers = {path: request.query for request in short_requests for path in request.list_read_paths()}
        with ThreadPoolExecutor() as executor:
            for query in set(readers.values()) or {arrivals[0].request.query}:
                arrivals += executor.map(create_arrival, session_indexes, itertools.repeat(query))
        self._session_paths = list_read_paths(arrivals)
        if len(self._systems) > 1:
            self._peer_connection.load_files(self._session_paths)
        for system in self._systems[:2]:
            system.generator.run_closed_loop(arrivals, concurrency=8)

    def _draw_arrivals(self, request_count: int, systems: list[System]) -> list[Arrival]:
        arrivals = self._mix.draw_arrivals(request_count, self._options.checked_share)
        if len(systems) > 1:
            self._peer_connection.load_files(list_read_paths(arrivals) - self._session_paths)
        return arrivals

    def _delete_new_files(self, arrivals: list[Arrival]) -> None:
        for path in list_read_paths(arrivals) - self._session_paths:
            path.unlink()

    def _limit_duration(self, arrivals: list[Arrival]) -> Iterator[Arrival]:
        end_time = time.monotonic() + self._options.max_peak_seconds
        yield from itertools.takewhile(lambda _: time.monotonic() < end_time, arrivals)

    def _measure_system(
        self,
        system: System,
        arrivals: Iterable[Arrival],
        arrival_rate: float | None = None,
        gaps_seconds: list[float] | None = None,
    ) -> Summary:
        os.sync()  # Otherwise the servers' fsync calls wait for the local files that were just generated.
        if system.peer_configuration:
            self._peer_connection.apply_configuration(system.peer_configuration)
        system.writer.commit_seconds.clear()
        pids_by_role = system.list_pids_by_role() | {"client": system.generator.list_pids()}
        start_cpu_seconds = {role: get_cpu_seconds(pids) for role, pids in pids_by_role.items()}
        start_evicted_seconds = fetch_evicted_cpu_seconds(self._testbed.cluster)
        with restrict_cores(self._testbed.client_cores), system.writer:
            if gaps_seconds:
                responses = system.generator.run_open_loop(list(arrivals), gaps_seconds)
            else:
                responses = system.generator.run_closed_loop(arrivals, self._options.concurrency)
        cpu_seconds = {role: get_cpu_seconds(pids) - start_cpu_seconds[role] for role, pids in pids_by_role.items()}
        ramp_up_share = self._options.ramp_up_share
        return print_summary(
            {
                "system": system.name,
                "arrival_rate": arrival_rate,
                **summarize_responses(responses, sum(cpu_seconds.values()) - cpu_seconds["client"], ramp_up_share),
                **summarize_commits(system.writer.commit_seconds),
                "role_cpu_ms": {role: round(1000 * value / len(responses), 1) for role, value in cpu_seconds.items()},
                "evicted_cpu_seconds": fetch_evicted_cpu_seconds(self._testbed.cluster) - start_evicted_seconds,
                "role_peak_mib": {role: max(map(get_peak_resident_mib, pids)) for role, pids in pids_by_role.items()},
                "query_p50_p99_cpu_ms": summarize_queries(omit_ramp_up(responses, ramp_up_share)),
                "checked_count": self._check_answers(responses, system.writer),
            }
        )

    def _check_answers(self, responses: list[Response], writer: BatchWriter) -> int:
        reference = self._testbed.reference
        reference.add_batches(len(writer.snapshot_ids))

        def check_answer(response: Response) -> bool:
            if response.result:
                reference.check_result(
                    response.result, response.arrival.request, writer.get_row_count(response.snapshot_id)
                )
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
    parser.add_argument("--ramp-up-share", type=float, default=0.2, help="the first requests, which latencies omit")
    parser.add_argument("--max-peak-seconds", type=float, default=300, help="a peak round starts no request later")
    parser.add_argument(
        "--peer-configurations",
        type=parse_peer_configuration,
        nargs="+",
        default=[PeerConfiguration(thread_count=8, admission_limit=8, long_query_limit=2)],
        metavar="THREADS,LIMIT[,LONG_LIMIT]",
        help="the peer runs each round once with each: its threads, the queries that it runs at once, and the long "
        "ones among them; with LONG_LIMIT, it admits short queries first",
    )
    parser.add_argument("--runaways", action="store_true", help="repeat the peak rounds beside runaway queries")
    parser.add_argument("--skip-peer", action="store_true", help="measure only the cluster")
    parser.add_argument("--steady-seconds", type=float, default=30, help="duration of an open-loop round")
    parser.add_argument(
        "--load-factors",
        type=float,
        nargs="*",
        default=[0.7] * 3,
        help="one open-loop round for each value, at that multiple of the slower side's peak throughput; "
        "the peer does not run above 1",
    )
    parser.add_argument("--result-cache", action="store_true", help="turn the partial-result cache on")
    parser.add_argument("--checked-share", type=float, default=1, help="share of the answers to check")
    parser.add_argument("--commit-interval", type=float, default=10, help="seconds between the writer's commits")
    parser.add_argument("--scenario-count", type=int, help="adds a peak round with five-minute queries of this cost")
    parser.add_argument("--unloaded-commit-count", type=int, help="adds a round of this many commits without queries")
    return parser


def main() -> None:
    raise_on_sigterm()
    options = create_traffic_parser(__doc__).parse_args()
    with create_testbed(options, includes_peer=not options.skip_peer) as testbed, ExitStack() as stack:
        benchmark = TrafficBenchmark(testbed, options, stack)
        peak_rounds = [benchmark.run_peak_round() for _ in range(options.round_count)]
        summaries = list(itertools.chain(*peak_rounds))
        cluster_rate, *peer_rates = (
            statistics.median(summary["queries_per_second"] for summary in rounds)
            for rounds in zip(*peak_rounds, strict=True)
        )
        peak_rate = min(cluster_rate, max(peer_rates, default=cluster_rate))
        for load_factor in options.load_factors:
            summaries += benchmark.run_steady_round(round(load_factor * peak_rate, 1), includes_peer=load_factor <= 1)
        if options.scenario_count:
            summaries.append(benchmark.run_five_minute_round())
        if options.unloaded_commit_count:
            benchmark.run_unloaded_commits()
        if options.runaways:
            summaries += [benchmark.run_runaway_round() for _ in range(options.round_count)]
        print_table(summaries)


if __name__ == "__main__":
    main()
