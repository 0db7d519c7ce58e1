"""Measures the build of a key index on days of a dense slice, and lookups of tracking codes with and without it."""

import json
import statistics
import time

from bench.dense.view_builds import clear_worker_caches, create_argument_parser, open_cluster
from bench.testbed import get_cpu_seconds, raise_on_sigterm
from harness.cluster import LocalCluster, get_last_query, quote_literal

WARM_REPEAT_COUNT = 9


def measure_index_build(cluster: LocalCluster) -> str:
    with cluster.connect_client(threads=1) as client:
        client.execute("DROP INDEX IF EXISTS wh.codes")
        start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(cluster.list_pids("worker"))
        client.execute("CREATE INDEX codes ON wh.shipments (tracking_code)")
    seconds, cpu_seconds = (
        time.monotonic() - start_time,
        get_cpu_seconds(cluster.list_pids("worker")) - start_cpu_seconds,
    )
    (index,) = json.loads(cluster.run_command("materialized-view", "list").stdout)
    return (
        f"worker_ns_per_row={1e9 * cpu_seconds / index['row_count']:.0f} seconds={seconds:.1f} "
        f"bytes_per_row={index['byte_count'] / index['row_count']:.2f} segment_count={index['segment_count']} "
        f"table_percent={100 * index['byte_count'] / index['table_byte_count']:.1f}"
    )


def measure_lookups(cluster: LocalCluster, code_lists: list[list[str]], uses_index: bool) -> str:
    """Returns the medians over the lists."""
    samples = []
    with cluster.connect_client(threads=1) as client:
        client.execute(f"SET splitplan_use_materialized_views = {uses_index}; DESCRIBE wh.shipments")
        for codes in code_lists:
            start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds(cluster.list_pids("worker"))
            sql = f"FROM wh.shipments WHERE tracking_code IN ({', '.join(map(quote_literal, codes))})"
            if sorted(row[-1] for row in client.execute(sql).fetchall()) != sorted(codes):
                raise RuntimeError(f"the lookup of code_count={len(codes)} returned other rows")
            seconds = time.monotonic() - start_time
            cpu_seconds = get_cpu_seconds(cluster.list_pids("worker")) - start_cpu_seconds
            samples.append((seconds, cpu_seconds, get_last_query(client)["segments_scanned"]))
    seconds, cpu_seconds, segment_count = map(statistics.median, zip(*samples, strict=True))
    return f"latency_ms={1000 * seconds:.0f} worker_cpu_ms={1000 * cpu_seconds:.0f} segment_count={segment_count:.0f}"


def main() -> None:
    raise_on_sigterm()
    parser = create_argument_parser(__doc__)
    parser.add_argument("--code-counts", type=int, nargs="+", default=[1, 10], help="the lengths of the lists")
    parser.add_argument("--repeat-count", type=int, default=3, help="rounds, in which the variants alternate")
    options = parser.parse_args()
    with open_cluster(options) as cluster:
        with cluster.connect_client(threads=1) as client:
            sql = "SELECT tracking_code FROM wh.shipments WHERE hash(shipment_id) % 1000 = 0 ORDER BY hash(shipment_id)"
            codes = [code for (code,) in client.execute(sql).fetchall()]
        print("build", measure_index_build(cluster), flush=True)
        for code_count in options.code_counts * options.repeat_count:
            code_lists = [[codes.pop() for _ in range(code_count)] for _ in range(WARM_REPEAT_COUNT)]
            for uses_index in (False, True):
                clear_worker_caches(cluster)
                cold = measure_lookups(cluster, code_lists[:1], uses_index)
                measure_lookups(cluster, code_lists, uses_index)
                warm = measure_lookups(cluster, code_lists, uses_index)
                print(f"code_count={code_count} uses_index={uses_index} cold: {cold} warm: {warm}", flush=True)
        cluster.run_command("materialized-view", "drop", "codes")


if __name__ == "__main__":
    main()
