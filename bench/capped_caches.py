"""Runs the freight traffic at peak on new workers, first cold and then warm, with capped caches or a slow store."""

import itertools
from contextlib import ExitStack

from bench.reusable_cluster import replace_workers
from bench.testbed import create_testbed
from bench.traffic import TrafficBenchmark, create_traffic_parser
from bench.traffic_summary import TABLE_COLUMNS

PARQUET_BYTES_PER_ROW = 33
PRINTED_COLUMNS = (*TABLE_COLUMNS, "checked_count")


def main() -> None:
    parser = create_traffic_parser(__doc__)
    parser.add_argument(
        "--variants",
        nargs="+",
        default=["0,0,0", "0.25,0.25,0"],
        metavar="MEMORY,DISK,LATENCY",
        help="each cache's share of the data (0 is uncapped), and milliseconds per object store request",
    )
    parser.set_defaults(skip_peer=True, request_count=2000)
    options = parser.parse_args()
    rows = [["variant", "caches", *PRINTED_COLUMNS, "store_megabytes"]]
    with create_testbed(options, includes_peer=False) as testbed, ExitStack() as stack:
        worker_data_bytes = PARQUET_BYTES_PER_ROW * testbed.workload.row_count / options.workers
        benchmark = TrafficBenchmark(testbed, options, stack)
        for _, variant in itertools.product(range(options.round_count), options.variants):
            memory_share, disk_share, latency_ms = map(float, variant.split(","))
            settings = {
                "memory_cache_bytes": int(memory_share * worker_data_bytes),
                "disk_cache_bytes": int(disk_share * worker_data_bytes),
            }
            with replace_workers(testbed.cluster, settings, latency_ms / 1000) as proxy:
                for state in ("cold", "warm"):
                    proxy.reset_counters()
                    (summary,) = benchmark.run_peak_round()
                    cells = [summary[name] for name in PRINTED_COLUMNS]
                    rows.append([variant, state, *cells, str(proxy.bytes_downloaded // 10**6)])
    for row in rows:
        print(*row, sep="\t")


if __name__ == "__main__":
    main()
