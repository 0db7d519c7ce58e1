"""Runs one phase of closed-loop freight traffic against SPLITPLAN_ENDPOINT. Run it on all client hosts at once."""

import argparse
import dataclasses
import functools
import hashlib
import itertools
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.five_minute_queries import list_five_minute_queries
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.load_generator import Arrival, LoadGenerator
from bench.scale.commands import run_splitplan
from bench.scale.dataset import ScaleDataset
from bench.scale.options import add_host_arguments, create_argument_parser, create_dataset
from bench.scale.session import RecordingSession
from bench.traffic_mix import MAX_STREAM_PLAN_COUNT, TrafficMix, list_session_weights

SAMPLED_ANALYST = 0
SESSION_START_SECONDS = 4


def get_token(directory: Path, session_index: int) -> str:
    """Creates the session's token on first use."""
    cluster_digest = hashlib.sha256(os.environ["SPLITPLAN_TOKEN"].encode()).hexdigest()[:16]
    path = directory / f"tokens-{cluster_digest}" / f"analyst-{session_index}.token"
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        path.write_text(run_splitplan("token", "create", path.stem, "--tables", "*")["token"])
    return path.read_text()


def draw_arrivals(dataset: ScaleDataset, sessions: range, options: argparse.Namespace) -> list[Arrival]:
    queries = list_queries()
    stream_index = options.phase_index * options.host_count + options.host_index
    if options.mode == "mix":
        return TrafficMix(dataset, options.session_count, sessions, stream_index).draw_arrivals(options.request_count)
    if options.mode == "each-query":
        requests = [(sessions[0], query, sessions[0]) for query in queries]
    elif options.mode == "five-minute":
        queries = [item.query for item in list_five_minute_queries(options.scenario_count)]
        requests = list(zip(reversed(sessions), queries, itertools.repeat(SAMPLED_ANALYST)))
    else:
        first_analyst = options.session_count + stream_index * MAX_STREAM_PLAN_COUNT
        analysts = range(first_analyst, first_analyst + options.request_count)
        requests = list(zip(itertools.cycle(sessions), itertools.repeat(queries[0]), analysts))
    plan_paths = dataset.generate_route_plans(analyst for _, _, analyst in requests)
    return [
        Arrival(session_index, Request(query, plan_path, dataset.generate_daily_plan(), MAX_DATE_SHIFT_DAYS))
        for (session_index, query, _), plan_path in zip(requests, plan_paths, strict=True)
    ]


def mark_samples(arrivals: list[Arrival], sampled_plan_path: Path, sample_count: int) -> None:
    """Keeps the results of each query's first `sample_count` requests that read `sampled_plan_path`."""
    counts: Counter[str] = Counter()
    for index, arrival in enumerate(arrivals):
        if (
            sampled_plan_path in arrival.request.get_local_paths().values()
            and counts[arrival.request.query.name] < sample_count
        ):
            counts[arrival.request.query.name] += 1
            arrivals[index] = dataclasses.replace(arrival, keeps_result=True)


def parse_options() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    add_host_arguments(parser)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("phase_index", type=int, help="a number that no earlier phase has used")
    parser.add_argument(
        "--mode",
        choices=["mix", "each-query", "five-minute", "new-plans"],
        default="mix",
        help="the traffic mix, each query once, the three five-minute queries, or q01 with a new plan each time",
    )
    parser.add_argument("--queries", default="", metavar="REGEX", help="the mix has only the queries that match")
    parser.add_argument("--no-views", action="store_true", help="ignore materialized views")
    parser.add_argument("--session-count", type=int, default=400, help="sessions of all hosts")
    parser.add_argument("--concurrency", type=int, default=150, help="queries in flight from all hosts")
    parser.add_argument("--request-count", type=int, default=2000, help="upper limit for this host")
    parser.add_argument("--cycle-requests", action="store_true", help="repeat them, so that no plan stays new")
    parser.add_argument("--start-time", type=float, default=0, help="Unix time of the first request")
    parser.add_argument("--duration", type=float, default=60, help="seconds after which no request starts")
    parser.add_argument("--sample-count", type=int, default=1, help="whole results to keep of each query")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    dataset = create_dataset(options)
    dataset.query_name_pattern = options.queries
    host_sessions = [range(index, options.session_count, options.host_count) for index in range(options.host_count)]
    sessions = host_sessions[options.host_index]
    weights = [0, *itertools.accumulate(sum(list_session_weights(indexes)) for indexes in host_sessions)]
    slot_bounds = [round(options.concurrency * weight / weights[-1]) for weight in weights]
    concurrency = slot_bounds[options.host_index + 1] - slot_bounds[options.host_index]

    dataset.generate_route_plans(sessions)
    arrivals = draw_arrivals(dataset, sessions, options)
    mark_samples(arrivals, dataset.generate_route_plan(SAMPLED_ANALYST), options.sample_count)
    with ThreadPoolExecutor() as executor:
        tokens = list(executor.map(functools.partial(get_token, dataset.directory), sessions))
    record_path = options.output_directory / f"{options.phase_index}.requests.jsonl"
    factories = [
        functools.partial(
            RecordingSession, index, os.environ["SPLITPLAN_ENDPOINT"], token, record_path, not options.no_views
        )
        for index, token in zip(sessions, tokens, strict=True)
    ]
    with LoadGenerator(factories, len(os.sched_getaffinity(0))) as generator:
        time.sleep(max(SESSION_START_SECONDS, options.start_time - time.time()))
        end_time = (options.start_time or time.time()) + options.duration
        local_arrivals = (
            dataclasses.replace(arrival, session_index=sessions.index(arrival.session_index))
            for arrival in (itertools.cycle(arrivals) if options.cycle_requests else arrivals)
        )
        timed_arrivals = itertools.takewhile(lambda _: time.time() < end_time, local_arrivals)
        responses = generator.run_closed_loop(timed_arrivals, concurrency)
    # RecordingSession records query errors, so Response.error is a failure of the benchmark, such as a proxy's exit.
    if errors := [response.error for response in responses if response.error is not None]:
        raise RuntimeError(f"{len(errors)} requests have no record in {record_path}; the first error was {errors[0]!r}")


if __name__ == "__main__":
    main()
