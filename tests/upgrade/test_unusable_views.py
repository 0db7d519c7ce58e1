"""Views that an earlier release stored and this one would refuse change no answer, and fail no query or compaction."""

import json

import pytest

from harness.cluster import connect_plain_duckdb, create_cluster, get_last_query
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.old_release import start_old_cluster
from harness.releases import get_old_binary_path

ROWS_SQL = """SELECT i AS id, i % 7 AS store, TIMESTAMP '2026-01-01' + to_hours(i % 2000) AS sold_at
    FROM range(50000) t(i)"""
INTERVAL_COUNTS = ", ".join(
    f"count(*) FILTER (sold_at + INTERVAL {interval} > DATE '2026-03-01')" for interval in ("30 DAY", "1 MONTH")
)
UNUSABLE_VIEWS = {
    "clock": "SELECT id, sold_at FROM sales WHERE sold_at < localtimestamp",
    "folded": "SELECT store, count(*) FROM sales WHERE 1 = 1 OR id = 7 GROUP BY ALL",
    "intervals": f"SELECT store, {INTERVAL_COUNTS} FROM sales GROUP BY ALL",
}
MONTHLY_SQL = "SELECT date_trunc('month', sold_at) AS month, count(*) FROM {} GROUP BY month"


@pytest.fixture
def upgraded_cluster(tmp_path):
    cluster = create_cluster(tmp_path)
    connect_plain_duckdb().execute(f"COPY ({ROWS_SQL}) TO '{tmp_path}/sales.parquet'")

    def run_old_command(*arguments, check=True):
        run_binary(get_old_binary_path("c996b9a"), cluster.environment, *arguments, check=check)

    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, commit="c996b9a")
        run_old_command("load", "sales", tmp_path / "sales.parquet", "--create")
        for name, query in {"monthly": MONTHLY_SQL.format("sales"), **UNUSABLE_VIEWS}.items():
            run_old_command("materialized-view", "create", name, "--query", query, check=name != "folded")
        run_old_command("table", "add-column", "sales", "month", "INTEGER")
        cluster.stop_processes()
        cluster.start_processes()
        yield cluster
    finally:
        cluster.stop_processes()


def test_unusable_views_are_skipped_and_reported(upgraded_cluster):
    cluster = upgraded_cluster
    views = json.loads(cluster.run_command("materialized-view", "list").stdout)
    assert {view["name"] for view in views if "unusable_reason" in view} == set(UNUSABLE_VIEWS)

    cluster.run_command("load", "sales", cluster.directory / "sales.parquet", "--allow-missing-columns")
    cluster.run_command("compact", "sales")
    client, oracle = cluster.connect(), cluster.connect_oracle()
    oracle.execute("INSERT INTO wh.sales FROM wh.sales")
    for sql, expected_views in [
        ("SELECT date_trunc('month', sold_at), count(*) FROM wh.sales GROUP BY 1 ORDER BY 1", "monthly"),
        (f"SELECT store, {INTERVAL_COUNTS} FROM wh.sales GROUP BY 1 ORDER BY 1", ""),
    ]:
        # Plain DuckDB would compute one count for both intervals.
        reference_sql = sql.replace("INTERVAL 30 DAY", "INTERVAL 29 DAY + INTERVAL 1 DAY")
        assert client.execute(sql).fetchall() == oracle.execute(reference_sql).fetchall()
        assert get_last_query(client)["materialized_views"] == expected_views
    assert "unusable" in client.execute("EXPLAIN SELECT sum(id) FROM wh.sales").fetchone()[1]
    for name in UNUSABLE_VIEWS:
        cluster.run_command("materialized-view", "drop", name)
