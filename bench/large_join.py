"""Measures the CPU time per row of a shuffled join on one machine, with data that grows in step with the workers.

The tables are narrow versions of q09's: each worker adds one shard, which holds the claims and the planned shipments of
one year that 192 million freight shipments have.
"""

import argparse
import json
from pathlib import Path

from bench.fan_out import fetch_call_counts, read_cpu_times
from harness.cluster import LocalCluster, connect_plain_duckdb, get_last_query, run_cluster

MAX_SHARD_COUNT = 40
ID_COUNT = 192_000_000
SHIPMENT_COUNT = 3_456_000
CLAIM_COUNT = 3_840_000
TABLE_QUERIES = {
    "shipments": f"""
        SELECT {{0}}::TINYINT AS shard, (i * 50000 // {SHIPMENT_COUNT})::INTEGER AS route_id,
               ({ID_COUNT // 2} + i * 1000003 % {ID_COUNT // 2}) * {MAX_SHARD_COUNT} + {{0}} AS shipment_id
        FROM range({SHIPMENT_COUNT}) source(i)""",
    "claims": f"""
        SELECT {{0}}::TINYINT AS shard, (hash(i) % {ID_COUNT})::BIGINT * {MAX_SHARD_COUNT} + {{0}} AS shipment_id,
               ['delay', 'damage', 'shortage', 'billing'][1 + (hash(i) >> 62)::INTEGER] AS reason,
               ((hash(i) >> 32) % 1000000 / 100)::DECIMAL(12, 2) AS amount_usd
        FROM range({CLAIM_COUNT}) source(i)""",
}
CREATE_ROUTE_PLAN = """
    CREATE TABLE route_plan AS
    SELECT i::INTEGER AS route_id, 'region-' || hash(i) % 12 AS region FROM range(50000) t(i)"""
JOIN_QUERY = """
    SELECT region, reason, count(*) * {factor}, sum(amount_usd) * {factor}
    FROM {database}.shipments s JOIN route_plan USING (route_id) JOIN {database}.claims c USING (shipment_id)
    WHERE s.shard < {shard_count} AND c.shard < {shard_count} GROUP BY ALL ORDER BY ALL"""
SETTINGS = {
    "coordinator": {"max_broadcast_bytes": 20 << 20},
    "maintenance": {"is_disabled": True},
    "worker": {"memory_limit_bytes": 16 << 30},
}


def load_tables(cluster: LocalCluster) -> None:
    for name, sql in TABLE_QUERIES.items():
        cluster.load_query(name, sql.format(0), "--create", "--partition-by", "shard")
        for shard in range(1, MAX_SHARD_COUNT):
            cluster.load_query(name, sql.format(shard))


def compute_expected_rows(shard_count: int) -> list[tuple[object, ...]]:
    """All shards have the same matches."""
    with connect_plain_duckdb() as connection:
        connection.execute(CREATE_ROUTE_PLAN)
        for name, sql in TABLE_QUERIES.items():
            connection.execute(f"CREATE VIEW {name} AS {sql.format(0)}")
        return connection.execute(JOIN_QUERY.format(database="memory", shard_count=1, factor=shard_count)).fetchall()


def measure_join(cluster: LocalCluster, shard_count: int, repeat_count: int) -> None:
    sql = JOIN_QUERY.format(database="wh", shard_count=shard_count, factor=1)
    expected_rows = compute_expected_rows(shard_count)
    row_count = shard_count * (SHIPMENT_COUNT + CLAIM_COUNT)
    print("task_ms", "task_ns_per_row", "worker_ms", "FetchBatches", sep="\t")
    with cluster.connect_client(threads=2) as connection:
        connection.execute(CREATE_ROUTE_PLAN).execute(sql).fetchall()
        for _ in range(repeat_count):
            initial_totals = read_cpu_times(cluster) + fetch_call_counts(cluster)
            assert connection.execute(sql).fetchall() == expected_rows
            totals = read_cpu_times(cluster) + fetch_call_counts(cluster) - initial_totals
            microseconds = get_last_query(connection)["cpu_microseconds"]
            print(
                microseconds // 1000,
                1000 * microseconds // row_count,
                totals["worker_ms"],
                totals["FetchBatches"],
                sep="\t",
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--worker-count", type=int, default=10, choices=range(1, MAX_SHARD_COUNT + 1))
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    directory = arguments.data_directory / "large-join"
    is_loaded = directory.exists()
    directory.mkdir(parents=True, exist_ok=True)
    settings_path = directory / "settings.json"
    settings_path.write_text(json.dumps(SETTINGS))
    up_arguments = ("--workers", arguments.worker_count, "--worker-threads", 8, "--settings", settings_path)
    with run_cluster(directory / "cluster", *up_arguments) as cluster:
        if not is_loaded:
            load_tables(cluster)
        measure_join(cluster, arguments.worker_count, arguments.repeat_count)


if __name__ == "__main__":
    main()
