"""Times q07 on its first run, again after one commit, and without the partial-result cache."""

import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import duckdb

from bench.freight.workload import Request, list_queries
from bench.reusable_cluster import create_argument_parser, open_freight_cluster
from bench.testbed import WARM_UP_INTERVAL_SECONDS, WARM_UP_RUN_COUNT, get_cpu_seconds, wait_for_idle_cluster
from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, quote_literal
from harness.results import assert_results_equal, fetch_result


def append_reference_rows(reference: duckdb.DuckDBPyConnection, paths: list[Path], plan_path: Path) -> None:
    """Keeps only the rows and columns that q07 reads, because a large table would not fit in memory."""
    rows = f"""SELECT route_id, shipped_at, charge_usd FROM read_parquet([{", ".join(map(quote_literal, paths))}])
               SEMI JOIN {quote_literal(plan_path)} USING (route_id)"""
    reference.execute(f"CREATE SCHEMA IF NOT EXISTS wh; CREATE TABLE IF NOT EXISTS wh.shipments AS {rows} LIMIT 0")
    reference.execute(f"INSERT INTO wh.shipments {rows}")


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--new-file", action="store_true", help="each first run also parses the plan file")
    options = parser.parse_args()
    query = next(query for query in list_queries() if query.name == "q07")
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)

    def measure_query(variant: str, connection: duckdb.DuckDBPyConnection) -> None:
        pids = cluster.list_pids()
        start_cpu_seconds, start_time = get_cpu_seconds(pids), time.monotonic()
        result = fetch_result(connection, sql)
        samples["latency ms", variant].append(1000 * (time.monotonic() - start_time))
        samples["server CPU ms", variant].append(1000 * (get_cpu_seconds(pids) - start_cpu_seconds))
        samples["task CPU ms", variant].append(get_last_query(connection)["cpu_microseconds"] / 1000)
        assert_results_equal(result, expected)

    with (
        open_freight_cluster(options) as (dataset, cluster),
        cluster.connect_client() as warm_client,
        connect_plain_duckdb() as reference,
        tempfile.TemporaryDirectory() as directory,
    ):
        plan_path = dataset.generate_route_plan(0)
        sql = Request(query, plan_path, Path()).render_sql()
        for _ in range(WARM_UP_RUN_COUNT):
            fetch_result(warm_client, sql)
            time.sleep(WARM_UP_INTERVAL_SECONDS)
        wait_for_idle_cluster(cluster)
        ((row_count,),) = warm_client.execute("SELECT count(*) FROM wh.shipments").fetchall()
        batch_count = (row_count - dataset.row_count) // dataset.batch_row_count
        paths = [*dataset.generate_tables()["shipments"], *map(dataset.generate_batch, range(batch_count))]
        append_reference_rows(reference, paths, plan_path)
        expected = fetch_result(reference, sql)
        for batch_index in range(batch_count, batch_count + options.round_count):
            if options.new_file:
                copy_path = Path(shutil.copyfile(plan_path, Path(directory, f"plan_{batch_index}.csv")))
                sql = Request(query, copy_path, Path()).render_sql()
            # A new user has neither cached results nor uploads.
            with connect_warehouse(cluster.endpoint, cluster.create_token(f"user-{batch_index}"), threads=2) as client:
                measure_query("first run", client.execute("SET splitplan_result_cache = true"))
                append_reference_rows(reference, [dataset.generate_batch(batch_index)], plan_path)
                expected = fetch_result(reference, sql)
                cluster.load_files("shipments", dataset.generate_batch(batch_index))
                measure_query("repeat after a commit", client)
                measure_query("repeat without a commit", client)
                measure_query("cache off", client.execute("SET splitplan_result_cache = false"))
    for (measure, variant), values in sorted(samples.items()):
        median = statistics.median(values)
        ratio = statistics.median(samples[measure, "first run"]) / median
        print(
            f"{measure:<15}{variant:<25}{median:8.1f} ({min(values):.1f} to {max(values):.1f})  first/this={ratio:.2f}"
        )


if __name__ == "__main__":
    main()
