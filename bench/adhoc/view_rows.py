"""Runs the ad hoc tuning half on days of a dense slice, and prints the rows that dashboards read with and without the
automatic views that result.
"""

import json
import random
import time
from collections import Counter

from bench.adhoc.workload import AdhocDataset, AdhocQuery
from bench.dense.view_builds import create_argument_parser, open_cluster
from bench.testbed import raise_on_sigterm
from harness.cluster import get_last_query, wait_until
from harness.results import assert_results_equal, fetch_result

ANALYST_COUNT = 4


def main() -> None:
    raise_on_sigterm()
    parser = create_argument_parser(__doc__)
    parser.add_argument("--duration", type=float, default=120, help="seconds of traffic before the measurement")
    parser.add_argument("--request-count", type=int, default=200, help="dashboard requests that are measured")
    options = parser.parse_args()
    dataset, generator = AdhocDataset(options.directory, options.slice, options.seed, "tuning"), random.Random(1)
    # The claims are not loaded, and listed rows can be of days that are not.
    queries = [
        query
        for query in dataset.list_queries()
        if isinstance(query, AdhocQuery) and query.scope.startswith("days") and "claims" not in query.template
    ]

    def draw_sql(candidates: list[AdhocQuery]) -> tuple[str, str]:
        (query,) = generator.choices(candidates, [candidate.weight for candidate in candidates])
        return query.name, dataset.draw_request(query, generator.randrange(ANALYST_COUNT), generator).render_sql()

    maintenance = {"is_disabled": False, "automatic_views": {"scan_overhead_value_count": 128_000_000 // options.slice}}
    with open_cluster(options, maintenance) as cluster, cluster.connect_client(threads=1) as client:
        cluster.load_files("customers", dataset.generate_customers(), "--create", "--batch-id", "customers")
        end_time = time.monotonic() + options.duration
        while time.monotonic() < end_time:
            client.execute(draw_sql(queries)[1]).fetchall()

        def list_built_views() -> list[dict[str, int]]:
            views = json.loads(cluster.run_command("materialized-view", "list").stdout)
            return list(views) if all(view["covered_row_count"] == view["table_row_count"] for view in views) else []

        views = wait_until(list_built_views, timeout_seconds=600)
        row_counts: Counter[tuple[str, bool]] = Counter()
        for _ in range(options.request_count):
            name, sql = draw_sql([query for query in queries if query.category == "dashboard"])
            results = []
            for uses_views in (False, True):
                results.append(fetch_result(client, f"SET splitplan_use_materialized_views = {uses_views}; {sql}"))
                for key in (name, "total"):
                    row_counts[key, uses_views] += get_last_query(client)["rows_scanned"]
            assert_results_equal(results[1], results[0])
        for view in views:
            print(f"table_percent={100 * view['byte_count'] / view['table_byte_count']:.2f} {view['query']}")
            cluster.run_command("materialized-view", "drop", view["name"], check=False)
        for name in sorted({name for name, _ in row_counts}):
            percent = 100 * row_counts[name, True] / max(1, row_counts[name, False])
            print(f"{name} rows_without_views={row_counts[name, False]} percent_with_views={percent:.1f}")


if __name__ == "__main__":
    main()
