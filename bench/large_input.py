"""Compares uploading the 2 GB daily plan with the rewrites that avoid it, over a slow uplink."""

import argparse
import os
import tempfile
import time
from pathlib import Path

from bench.freight.dataset import FreightDataset
from harness.cluster import BUILD_DIRECTORY, LocalCluster, connect_warehouse, get_last_query, quote_literal, run_cluster
from harness.proxy import CountingProxy
from harness.results import QueryResult, assert_results_equal, fetch_result

QUERIES = {
    "totals by vehicle": """
        SELECT p.vehicle, sum(s.charge_usd) AS total FROM wh.shipments s JOIN daily_plan p USING (route_id)
        WHERE s.shipped_at >= DATE '2026-10-01' GROUP BY ALL ORDER BY total DESC, p.vehicle LIMIT 10""",
    "unique keys": """
        SELECT p.vehicle, sum(s.charge_usd) AS total
        FROM wh.shipments s JOIN daily_plan p ON s.route_id = p.route_id AND s.shipped_at::DATE = p.plan_date
        GROUP BY ALL ORDER BY total DESC, p.vehicle LIMIT 10""",
    "membership": "SELECT count(*) FROM wh.shipments WHERE customer_id IN (SELECT planned_kg FROM daily_plan)",
    "small remote side": """
        SELECT s.carrier_id, sum(p.planned_kg) FROM wh.shipments s JOIN daily_plan p USING (route_id)
        WHERE s.status = 'lost' GROUP BY ALL ORDER BY ALL""",
}


def time_query(cluster: LocalCluster, proxy: CountingProxy, plan_path: Path, name: str, rewrites: bool) -> QueryResult:
    """Uses a new session, which sends every upload again."""
    with connect_warehouse(proxy.endpoint, cluster.token, threads=4) as connection:
        connection.execute(f"CREATE VIEW daily_plan AS FROM {quote_literal(plan_path)}")
        if not rewrites:
            connection.execute(f"SET splitplan_large_upload_bytes = {1 << 60}")
        proxy.reset_counters()
        start_time = time.monotonic()
        result = fetch_result(connection, QUERIES[name])
        seconds = time.monotonic() - start_time
        statistics = get_last_query(connection)
    print(
        f"{name:18} {statistics['upload_strategy']:18} seconds={seconds:.1f} bytes_up={proxy.bytes_uploaded} "
        f"bytes_down={proxy.bytes_downloaded} worker_cpu_ms={statistics['cpu_microseconds'] // 1000}",
        flush=True,
    )
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=8_000_000, help="rows of the shipments table")
    parser.add_argument("--seed", type=int, default=5)
    parser.add_argument("--query", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--uplink-mbit", type=float, default=20)
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    options = parser.parse_args()
    dataset = FreightDataset(options.data_directory, options.row_count, options.seed)
    plan_path = dataset.generate_daily_plan()
    with (
        tempfile.TemporaryDirectory(dir=dataset.directory) as directory,
        run_cluster(Path(directory, "cluster"), "--workers", 2, "--worker-threads", 4) as cluster,
        CountingProxy(cluster.endpoint, upload_bits_per_second=options.uplink_mbit * 1e6) as proxy,
    ):
        os.environ["XDG_CACHE_HOME"] = str(Path(directory, "cache"))
        dataset.load_tables(cluster)
        for name in options.query * options.repeat_count:
            relation, rewritten = (time_query(cluster, proxy, plan_path, name, rewrites) for rewrites in (False, True))
            assert_results_equal(rewritten, relation)


if __name__ == "__main__":
    main()
