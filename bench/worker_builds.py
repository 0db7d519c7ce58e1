"""Compares the worker CPU time of builds, which alternate on one cluster, on freight and allocation-heavy queries."""

import statistics
from collections import defaultdict
from pathlib import Path

from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster, replace_workers
from bench.testbed import get_cpu_seconds

RUN_COUNT = 5
EVENTS_SQL = (
    "SELECT i AS id, (hash(i) % 2000000)::BIGINT AS parent_id, md5(i::VARCHAR) AS note FROM range(2000000) t(i)"
)
ALLOCATION_HEAVY_QUERIES = {
    "join": "SELECT count(*) FILTER (a.note < b.note) FROM wh.events a FULL JOIN wh.events b ON a.parent_id = b.id",
    "aggregate": "SELECT max(length(notes)) FROM (SELECT string_agg(note) AS notes FROM wh.events GROUP BY parent_id)",
    "sort": "SELECT max(previous) FROM (SELECT lag(id) OVER (ORDER BY note) AS previous FROM wh.events)",
    "strings": "SELECT max(concat(note, note, id)) FROM wh.events",
}


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("binary_paths", type=Path, nargs="+", help="the bin/splitplan of each build")
    options = parser.parse_args()
    samples: dict[tuple[str, Path], list[float]] = defaultdict(list)
    with open_freight_cluster(options) as (dataset, cluster), cluster.connect_client(threads=2) as client:
        cluster.load_query("events", EVENTS_SQL, "--create", "--batch-id", "events")
        plan_paths = dataset.generate_route_plan(0), dataset.generate_daily_plan()
        queries = {q.name: Request(q, *plan_paths, MAX_DATE_SHIFT_DAYS).render_sql() for q in list_queries()}
        queries |= ALLOCATION_HEAVY_QUERIES

        def measure_cpu_milliseconds(sql: str) -> float:
            start_cpu_seconds = get_cpu_seconds(cluster.list_pids("worker"))
            client.execute(sql).fetchall()
            return 1000 * (get_cpu_seconds(cluster.list_pids("worker")) - start_cpu_seconds)

        for binary_path in options.binary_paths * options.round_count:
            with replace_workers(cluster, {}, keeps_disk_cache=True, binary_path=binary_path):
                for name, sql in queries.items():
                    samples[name, binary_path].append(min(measure_cpu_milliseconds(sql) for _ in range(RUN_COUNT)))
    print(f"Worker CPU ms, best of {RUN_COUNT} runs: median (range) of the rounds, for", *options.binary_paths)
    for name in queries:
        columns = [samples[name, binary_path] for binary_path in options.binary_paths]
        print(name, *(f"{statistics.median(c):.1f} ({min(c):.1f} to {max(c):.1f})" for c in columns), sep=" | ")


if __name__ == "__main__":
    main()
