"""Runs the freight traffic at peak with uncapped caches and with memory and disk caches of a quarter of the data."""

import functools
import itertools
import json
from pathlib import Path

from bench.freight.writer import create_cluster_writer
from bench.load_generator import LoadGenerator
from bench.reusable_cluster import create_argument_parser, open_freight_cluster, replace_workers
from bench.sessions import ClusterSession
from bench.testbed import get_cpu_seconds
from bench.traffic_mix import TrafficMix
from bench.traffic_summary import summarize_responses
from harness.cluster import BINARY_PATH

PARQUET_BYTES_PER_ROW = 33
COMMIT_INTERVAL_SECONDS = 10


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--session-count", type=int, default=400, help="client sessions")
    parser.add_argument("--concurrency", type=int, default=150, help="queries in flight")
    parser.add_argument("--request-count", type=int, default=2000, help="timed requests, after a third as many")
    parser.add_argument("--cache-shares", type=float, nargs="+", default=[0, 0.25], help="of the data; 0 is uncapped")
    parser.add_argument("--latency-ms", type=float, default=0, help="of object store requests")
    parser.add_argument("--worker-binaries", type=Path, nargs="+", default=[BINARY_PATH], help="builds to compare")
    options = parser.parse_args()
    with open_freight_cluster(options) as (dataset, cluster):
        tokens = [cluster.create_token(f"analyst-{index}") for index in range(options.session_count)]
        factories = [functools.partial(ClusterSession, cluster.endpoint, token) for token in tokens]
        mix = TrafficMix(dataset, options.session_count)
        warm_up_arrivals, arrivals = map(mix.draw_arrivals, (options.request_count // 3, options.request_count))
        variants = itertools.product(range(options.round_count), options.worker_binaries, options.cache_shares)
        with LoadGenerator(factories, 8) as generator, create_cluster_writer(dataset, cluster, COMMIT_INTERVAL_SECONDS):
            for _, binary_path, share in variants:
                byte_count = int(share * PARQUET_BYTES_PER_ROW * options.row_count / options.workers)
                settings = {"memory_cache_bytes": byte_count, "disk_cache_bytes": byte_count}
                with replace_workers(cluster, settings, options.latency_ms / 1000, False, binary_path) as (pids, proxy):
                    generator.run_closed_loop(warm_up_arrivals, options.concurrency)
                    proxy.reset_counters()
                    start_cpu_seconds = get_cpu_seconds(pids)
                    responses = generator.run_closed_loop(arrivals, options.concurrency)
                    summary = summarize_responses(responses, get_cpu_seconds(pids) - start_cpu_seconds)
                    summary["store_megabytes"] = proxy.bytes_downloaded // 10**6
                print(json.dumps({"binary": str(binary_path), "cache_share": share} | summary), flush=True)


if __name__ == "__main__":
    main()
