"""Runs the same peak traffic on DuckDB 2.0.1 with each admission limit."""

import argparse
import functools
import json
import os
import tempfile
from contextlib import closing
from pathlib import Path

from bench.freight.dataset import FreightDataset
from bench.load_generator import LoadGenerator
from bench.peer.duckdb_peer import PeerConnection, copy_peer_database, run_peer
from bench.sessions import PeerSession
from bench.testbed import create_argument_parser, get_cpu_seconds
from bench.traffic_mix import TrafficMix
from bench.traffic_summary import summarize_responses

SESSION_COUNT = 400
CONCURRENCY = 150
WARMUP_REQUEST_COUNT = 100


def measure_limits(dataset: FreightDataset, database_path: Path, options: argparse.Namespace) -> None:
    server_cores = set(sorted(os.sched_getaffinity(0))[: options.server_cores])
    dataset.generate_route_plans(range(SESSION_COUNT))
    arrivals = TrafficMix(dataset, SESSION_COUNT).draw_arrivals(options.request_count)
    with run_peer(database_path, server_cores) as peer, closing(PeerConnection(peer.port)) as connection:
        connection.load_plans({arrival.request.route_plan_path for arrival in arrivals})
    for limit in options.limits:
        with (
            run_peer(database_path, server_cores, limit) as peer,
            LoadGenerator([functools.partial(PeerSession, peer.port)] * SESSION_COUNT, process_count=1) as generator,
        ):
            generator.run_closed_loop(arrivals[:WARMUP_REQUEST_COUNT], CONCURRENCY)
            start_cpu_seconds = get_cpu_seconds([peer.pid])
            responses = generator.run_closed_loop(arrivals, CONCURRENCY)
            summary = summarize_responses(responses, get_cpu_seconds([peer.pid]) - start_cpu_seconds)
            print(json.dumps({"admission_limit": limit} | summary), flush=True)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--request-count", type=int, default=500, help="requests at each limit")
    parser.add_argument("--limits", type=int, nargs="+", default=[2, 4, 8, 32, 150], help="admission limits")
    options = parser.parse_args()
    dataset = FreightDataset(options.data_directory, options.row_count, options.seed)
    with tempfile.TemporaryDirectory(dir=dataset.directory) as directory:
        database_path = Path(directory) / "peer.duckdb"
        copy_peer_database(dataset, database_path, not options.unclustered)
        measure_limits(dataset, database_path, options)


if __name__ == "__main__":
    main()
