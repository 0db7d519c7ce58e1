"""The phases of the benchmark. Each consists of one or more windows."""

import argparse
import itertools
import math
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import replace

from bench.adhoc.workload import P99_LIMIT_SECONDS
from bench.five_minute_queries import list_five_minute_queries
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.load_generator import Arrival
from bench.scale.client import Client
from bench.scale.commands import run_unparsed
from bench.scale.hosts import Host
from bench.scale.records import Record
from bench.scale.rendezvous import Rendezvous
from bench.scale.runner import Runner, Window
from bench.scale.session import SessionArrival, get_analyst, get_query_class
from bench.scale.summary import compute_quantile, get_latency
from bench.scale.timeline import record_view_coverage
from bench.scale.window import Load
from bench.scale.write import commit_concurrently, create_writer
from bench.traffic_mix import MAX_STREAM_PLAN_COUNT, NEW_FILE_SHARE, TrafficMix
from bench.workload import Query, Workload
from harness.cluster import connect_warehouse

# The answers that are compared whole with plain DuckDB read this analyst's plan.
SAMPLED_ANALYST = 0
# Its result has 5 MB on the slice 1/64, so only the phase each-query and --sample-interval keep it.
LARGE_RESULT_QUERY = "q04"
VIEW_QUERY_PATTERN = "q0[1357]"
# Each batch has every query in proportion to its weight.
BATCH_REQUEST_COUNT = 100
ADHOC_TIMEOUT_SECONDS = 45
FIVE_MINUTE_TIMEOUT_SECONDS = 1800
OVERLOAD_CONCURRENCY_FACTOR = 10
OVERLOAD_RATE_FACTOR = 3
# The search for the capacity ends when a rate that failed is within this factor of one that passed.
CAPACITY_PRECISION = 1.25
MAX_CAPACITY_WINDOW_COUNT = 8
CONCURRENT_WRITER_COUNT = 20
# Each entry has a window's name, a template of the tuning half and a request count.
LOOKUPS = (("cold", "a12_tracking_lookup", 1), ("warm", "a12_tracking_lookup", 20), ("list", "a17_tracking_list", 2))
RESULT_CACHE_ROUND_COUNT = 5
# One plan reads only some row groups of a sorted run, so the queries themselves would take long to reach them all.
CACHED_COLUMNS = {
    "route_id, shipped_at, charge_usd, weight_kg": "wh.shipments",
    "status, service_level, transit_hours, carrier_id, shipment_id": "wh.shipments",
    "customer_id": "wh.shipments WHERE shipped_at >= DATE '2026-11-01'",
    "tracking_code": "wh.shipments WHERE shipped_at >= DATE '2026-09-01'",
    "shipment_id, reason, amount_usd": "wh.claims",
}


def meets_p99_limits(records: Sequence[Record]) -> bool:
    return not any(
        compute_quantile([get_latency(record) for record in records if record["class"] == category], 0.99) > limit
        for category, limit in P99_LIMIT_SECONDS.items()
    )


def search_capacity(is_rate_sustained: Callable[[float], bool], first_rate: float) -> float:
    """Returns the highest rate that passed, or 0. Doubles or halves `first_rate`, and then bisects."""
    passed_rate, failed_rate, rate = 0.0, math.inf, first_rate
    for _ in range(MAX_CAPACITY_WINDOW_COUNT):
        passed_rate, failed_rate = (rate, failed_rate) if is_rate_sustained(rate) else (passed_rate, rate)
        if failed_rate <= CAPACITY_PRECISION * passed_rate:
            break
        if failed_rate == math.inf or not passed_rate:
            rate = 2 * passed_rate or failed_rate / 2
        else:
            rate = round(math.sqrt(passed_rate * failed_rate), 2)
    return passed_rate


class Phases:
    """Each public method is a phase, and the first line of its docstring is the phase's help."""

    def __init__(self, host: Host, runner: Runner, options: argparse.Namespace) -> None:
        self._host = host
        self._runner = runner
        self._client = runner.client
        self._is_first_client = runner.client is not None and runner.client.index == 0
        self._options = options
        self._dataset = host.create_dataset()

    def run_fill_caches(self) -> None:
        """Reads every value that the freight queries can read."""
        with self._runner.record_window("fill-caches"):
            if self._runner.is_leader:
                with connect_warehouse(os.environ["SPLITPLAN_ENDPOINT"], os.environ["SPLITPLAN_TOKEN"]) as connection:
                    for columns, source in CACHED_COLUMNS.items():
                        connection.execute(f"SELECT max(hash({columns})) FROM {source}").fetchall()

    def run_each_query(self) -> None:
        """Runs each freight query once, alone. Also fills every client's cache of the daily plan."""
        with self._runner.record_window("each-query") as window:
            if self._is_first_client:
                self._runner.run_serially(window, map(self._create_sample, list_queries()))
        with self._runner.record_window("daily-plan") as window:
            if self._client and not self._is_first_client:
                query = next(query for query in list_queries() if "daily_plan" in query.template)
                self._runner.run_serially(window, [replace(self._create_sample(query), keeps_result=False)])

    def run_warm_up(self) -> None:
        """Peak traffic from its first second, for the time to a steady state."""
        self._run_freight("warm-up", Load(self._options.concurrency), 0, 180)

    def run_suggest_views(self) -> None:
        """Creates the views that the query history suggests. Headline runs omit it."""
        with self._runner.record_window("suggest-views"):
            if self._runner.is_leader:
                print(run_unparsed("materialized-view", "suggest", "--apply"), flush=True)

    def run_peak(self) -> None:
        """The freight mix in a closed loop."""
        self._run_freight("peak", Load(self._options.concurrency), 30, 120)

    def run_steady(self) -> None:
        """The freight mix as Poisson arrivals."""
        self._run_freight("steady", Load(arrival_rate=self._options.arrival_rate), 15, 60)

    def run_view_traffic(self) -> None:
        """q01, q03, q05 and q07 with repeated plans, at the peak's concurrency and at 10 times that."""
        for concurrency in (self._options.concurrency, OVERLOAD_CONCURRENCY_FACTOR * self._options.concurrency):
            self._run_freight(f"view-traffic-{concurrency}", Load(concurrency), 10, 40, VIEW_QUERY_PATTERN, 0)

    def run_five_minute(self) -> None:
        """The three five-minute queries beside peak traffic."""
        queries = [item.query for item in list_five_minute_queries(self._options.scenario_count)]
        arrivals = [
            replace(self._create_sample(query), session_index=session, timeout_seconds=FIVE_MINUTE_TIMEOUT_SECONDS)
            for query, session in zip(queries, itertools.cycle(reversed(self._client.sessions)))
        ] if self._client and self._is_first_client else []  # fmt: skip
        self._run_freight("five-minute", Load(self._options.concurrency), 15, 120, extra_arrivals=arrivals)

    def run_costs(self) -> None:
        """The freight mix one query at a time, each with a new plan, for the projection to 60 TB."""
        with self._runner.record_window("costs") as window:
            if self._is_first_client:
                mix = self._create_mix(self._dataset, window)
                batch_count = math.ceil(self._options.request_count / BATCH_REQUEST_COUNT)
                batches = (mix.draw_arrivals(BATCH_REQUEST_COUNT, new_file_share=1) for _ in range(batch_count))
                arrivals = map(self._convert_arrival, itertools.chain.from_iterable(batches))
                self._runner.run_serially(window, arrivals, measures_workers=True)

    def run_result_cache(self) -> None:
        """q07 with the partial-result cache: with a new plan, again after a commit, again at once, and without it."""
        query = next(query for query in list_queries() if query.name == "q07")
        with self._runner.record_window("result-cache") as window:
            for round_index in range(RESULT_CACHE_ROUND_COUNT) if self._client and self._is_first_client else ():
                assert self._client
                analyst = self._options.session_count + window.stream_index * MAX_STREAM_PLAN_COUNT + round_index
                for variant in ("first run", "after a commit", "repeated", "cache off"):
                    time.sleep(1.5 * self._options.commit_interval * (variant == "after a commit"))
                    request = self._dataset.create_warm_up_request(query, analyst)
                    arrival = SessionArrival(0, request, uses_result_cache=variant != "cache off")
                    window.write_record(self._client.run_request(arrival, time.monotonic()) | {"class": variant})

    def run_commits(self) -> None:
        """The writer without queries, and then 20 writers in a closed loop on another table."""
        with self._runner.record_window("commits-alone"):
            time.sleep(self._options.duration or 60)
        with self._runner.record_window(f"commits-{CONCURRENT_WRITER_COUNT}") as window:
            if self._runner.is_leader:
                commits = commit_concurrently(self._dataset, CONCURRENT_WRITER_COUNT, self._options.duration or 20)
                window.fields["concurrent_commits"] = [[item["start_time"], item["end_time"]] for item in commits]

    def run_adhoc(self) -> None:
        """Searches for the ad hoc capacity, and then runs three times that rate. --adhoc-rates replaces both."""
        for rate in self._options.adhoc_rates:
            self._run_adhoc("adhoc", rate)
        if not self._options.adhoc_rates:
            capacity = search_capacity(lambda rate: self._run_adhoc("adhoc", rate), self._options.first_adhoc_rate)
            if capacity:
                self._run_adhoc("adhoc-overload", OVERLOAD_RATE_FACTOR * capacity)

    def run_lookups(self) -> None:
        """Tracking codes without a date: one on cold caches, 20 more, and lists of 300. Follows clear-caches."""
        dataset = self._host.hosts_file.dataset.create_adhoc_dataset(self._host.data_directory, "tuning")
        queries = {query.name: query for query in dataset.list_queries()}
        for name, query_name, request_count in LOOKUPS:
            with self._runner.record_window(f"lookup-{name}") as window:
                generator = random.Random(f"{dataset.seed}-{window.stream_index}")
                if self._is_first_client:
                    requests = [dataset.draw_request(queries[query_name], 0, generator) for _ in range(request_count)]
                    self._runner.run_serially(
                        window, [self._convert_arrival(Arrival(0, item, True)) for item in requests]
                    )

    def run_cold(self) -> None:
        """Peak traffic from its first second. Follows clear-caches."""
        self._run_freight("cold", Load(self._options.concurrency), 0, 150)

    def _create_sample(self, query: Query) -> SessionArrival:
        assert self._client
        plan_paths = self._dataset.generate_route_plan(SAMPLED_ANALYST), self._dataset.generate_daily_plan()
        request = Request(query, *plan_paths, MAX_DATE_SHIFT_DAYS)
        return self._convert_arrival(Arrival(self._client.sessions[0], request, keeps_result=True))

    def _convert_arrival(self, arrival: Arrival, default_timeout_seconds: float = 600) -> SessionArrival:
        timeout_seconds = self._options.timeout or default_timeout_seconds
        return SessionArrival(arrival.session_index, arrival.request, arrival.keeps_result, timeout_seconds)

    def _create_mix(self, workload: Workload, window: Window) -> TrafficMix:
        sessions = self._client.sessions if self._client else None
        return TrafficMix(workload, self._options.session_count, sessions, window.stream_index)

    def _get_times(self, ramp_up_seconds: float, duration_seconds: float) -> tuple[float, float]:
        """A phase that is measured from its first second ignores --ramp-up."""
        if ramp_up_seconds and self._options.ramp_up is not None:
            ramp_up_seconds = self._options.ramp_up
        return ramp_up_seconds, self._options.duration or duration_seconds

    def _run_freight(
        self,
        name: str,
        load: Load,
        ramp_up_seconds: float,
        duration_seconds: float,
        query_name_pattern: str = "",
        new_file_share: float = NEW_FILE_SHARE,
        extra_arrivals: Sequence[SessionArrival] = (),
    ) -> None:
        """Keeps the first result of each query on the sampled plan, and another in each --sample-interval."""
        sampled_names = {LARGE_RESULT_QUERY}
        batch_indexes = itertools.count()

        def draw_batch() -> list[SessionArrival]:
            if self._options.sample_interval and next(batch_indexes) % self._options.sample_interval == 0:
                sampled_names.clear()
            arrivals = mix.draw_arrivals(sum(weights.values()), new_file_share=new_file_share)
            for index, arrival in enumerate(arrivals):
                if get_analyst(arrival.request) == SAMPLED_ANALYST and arrival.request.query.name not in sampled_names:
                    sampled_names.add(arrival.request.query.name)
                    arrivals[index] = replace(arrival, keeps_result=True)
            return list(map(self._convert_arrival, arrivals))

        dataset = self._host.create_dataset()
        dataset.query_name_pattern = query_name_pattern or self._options.queries
        weights = {query.name: query.weight for query in dataset.select_queries()}
        with self._runner.record_window(name, weights=weights, scenario_count=self._options.scenario_count) as window:
            mix = self._create_mix(dataset, window)
            times = self._get_times(ramp_up_seconds, duration_seconds)
            self._runner.run_load(window, load, *times, draw_batch, extra_arrivals)

    def _run_adhoc(self, name: str, rate: float) -> bool:
        """Returns whether the p99s of all hosts' requests were within the limits."""

        def draw_batch() -> list[SessionArrival]:
            arrivals = mix.draw_arrivals(BATCH_REQUEST_COUNT, self._options.checked_share)
            return [self._convert_arrival(arrival, ADHOC_TIMEOUT_SECONDS) for arrival in arrivals]

        half = self._options.half
        dataset = self._host.hosts_file.dataset.create_adhoc_dataset(self._host.data_directory, half)
        dataset.query_name_pattern = self._options.queries
        weights: Counter[str] = Counter()
        for query in dataset.select_queries():
            weights[get_query_class(query)] += query.weight
        with self._runner.record_window(f"{name}-{rate:g}", half=half, weights=weights) as window:
            mix = self._create_mix(dataset, window)
            records = self._runner.run_load(window, Load(arrival_rate=rate), *self._get_times(10, 40), draw_batch)
            fields = ("class", "start_time", "end_time", "error")
            timings = [{name: record[name] for name in fields if name in record} for record in records]
            is_sustained = meets_p99_limits(list(itertools.chain(*self._runner.rendezvous.gather_values(timings))))
            window.fields["is_sustained"] = is_sustained
        return is_sustained


PHASES: dict[str, Callable[[Phases], None]] = {
    name.removeprefix("run_").replace("_", "-"): method
    for name, method in vars(Phases).items()
    if name.startswith("run_")
}
COLD_PHASES = ("lookups", "cold")


def run_phases(host: Host, options: argparse.Namespace) -> None:
    """The writer commits throughout."""
    hosts_file = host.hosts_file
    with ExitStack() as stack:
        client = None
        if host.has_role("client"):
            client = Client(host, options.session_count, options.client_process_count, not options.no_views)
            stack.enter_context(client.generator).wait_for_sessions()
        host_count, is_leader = len(hosts_file.list_hosts("client", "writer")), host.has_role("writer")
        rendezvous = Rendezvous(
            hosts_file.list_hosts("writer")[0], hosts_file.get_port("rendezvous"), host_count, is_leader
        )
        label = "-".join(filter(None, [options.label, "no-views" * options.no_views]))
        phases = Phases(host, Runner(host, client, stack.enter_context(rendezvous), label), options)
        if is_leader:
            stack.enter_context(create_writer(host.create_dataset(), host.output_directory, options.commit_interval))
            stack.enter_context(record_view_coverage(host.output_directory))
        for name in options.phases:
            PHASES[name](phases)
