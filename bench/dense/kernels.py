"""Measures one scan task on runs as long as those at 60 TB. Other arguments are passed to scan_benchmark."""

import argparse
import re
import subprocess
from pathlib import Path

from bench.dense.dataset import DenseDataset
from bench.freight.workload import list_queries
from bench.scale.dataset import RECENT_DAY_COUNT
from harness.cluster import BUILD_DIRECTORY, quote_literal

DAY_COUNT = 7
SEGMENT_ROW_COUNT = 1_000_000


def create_database(dataset: DenseDataset, path: Path) -> None:
    """Keeps the last days of the plan's routes, and one in 50 of the other routes."""
    rows = dataset.select_shipments(int(dataset.row_count * (1 - DAY_COUNT / RECENT_DAY_COUNT)), dataset.row_count)
    with dataset.create_cursor() as cursor:
        cursor.execute(f"""
            ATTACH {quote_literal(path)} AS wh;
            CREATE TABLE wh.route_plan AS FROM {quote_literal(dataset.generate_route_plan(0))};
            CREATE TABLE wh.daily_plan AS FROM {quote_literal(dataset.generate_daily_plan(DAY_COUNT))};
            CREATE TABLE wh.customers AS FROM generate_customers({dataset.seed});
            DELETE FROM route_slots
                WHERE route_id NOT IN (SELECT route_id FROM wh.route_plan) AND hash(route_id) % 50 > 0;
            CREATE TABLE wh.shipments AS FROM {rows} WHERE NOT is_late(shipment_id, {dataset.seed})
                ORDER BY shipped_at::DATE, route_id, shipped_at""")


def convert_to_scan_stage(sql: str) -> str:
    """Files become tables, and aggregates become the partial ones that the stage planner gives a scan task."""
    sql = re.sub(r"'(\w+)\.csv'", r"\1", sql.replace("wh.", ""))
    sql = re.sub(r"avg(\([^)]*\))", r"sum\1 / count\1", sql)
    sql = re.sub(r"count\(DISTINCT ([^)]*)\)", r"len(__splitplan_collect_set(\1))", sql)
    return re.sub(r"median\(([^)]*)\)", r"len(__splitplan_collect_histogram(\1))", sql)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queries", default="q0[1-8]|q10", metavar="REGEX")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    options, arguments = parser.parse_known_args()
    dataset = DenseDataset(options.data_directory / "kernels", divisor=64, seed=1)
    database_path = dataset.directory / "freight.duckdb"
    if not database_path.exists():
        create_database(dataset, database_path)
    with dataset.create_cursor() as cursor:
        [(row_count, match_count)] = cursor.execute(f"""
            ATTACH IF NOT EXISTS {quote_literal(database_path)} AS wh;
            SELECT count(*), count(region) FROM wh.shipments LEFT JOIN wh.route_plan USING (route_id)""").fetchall()
        cursor.execute("DETACH wh")
    print(f"{row_count=} {match_count=}", flush=True)
    query_paths = []
    for query in list_queries():
        if re.search(options.queries, query.name):
            query_paths.append(dataset.directory / f"{query.name}.sql")
            query_paths[-1].write_text(convert_to_scan_stage(query.template))
    arguments += [f"--segment-rows={SEGMENT_ROW_COUNT}", "--partition-by=shipped_at::DATE"]
    binary_path = BUILD_DIRECTORY / "bin" / "scan_benchmark"
    subprocess.run([binary_path, database_path, "shipments", *query_paths, *arguments], check=True)


if __name__ == "__main__":
    main()
