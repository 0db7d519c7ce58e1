"""A build starts with the newest partitions, and compaction keeps the parts of a view that lags."""

import json

from harness.cluster import get_last_query, wait_until
from harness.commands import create_view, describe_table
from harness.configuration import start_small_cluster, write_settings

DAY_COUNT, DAY_ROW_COUNT = 12, 600_000


def test_first_commit_of_a_build_covers_the_newest_partitions(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, maintenance={"is_disabled": True})
    cluster = start_small_cluster(start_cluster, "--settings", settings_path)
    rows_sql = f"""SELECT DATE '2026-01-01' + (i // {DAY_ROW_COUNT})::INTEGER AS day, (i % 3)::TINYINT AS size
                   FROM range({DAY_COUNT * DAY_ROW_COUNT}) t(i)"""
    cluster.load_query("parcels", rows_sql, "--create", "--partition-by", "day")
    create_view(cluster, "daily", "SELECT day, size, count(*) FROM parcels GROUP BY ALL")
    with cluster.connect_client(threads=1) as client:
        snapshots_sql = "SELECT min(snapshot_id) FROM splitplan_snapshots('wh') WHERE operation = 'update_view'"
        (snapshot_id,) = client.execute(snapshots_sql).fetchone()

        def count_scanned_rows(day):
            sql = f"SELECT size, count(*) FROM wh.parcels AT (VERSION => {snapshot_id}) WHERE day = ? GROUP BY ALL"
            assert sorted(client.execute(sql, [day]).fetchall()) == [(size, DAY_ROW_COUNT // 3) for size in range(3)]
            return get_last_query(client)["rows_scanned"]

        assert count_scanned_rows(f"2026-01-{DAY_COUNT}") < 100
        assert count_scanned_rows("2026-01-01") == DAY_ROW_COUNT


def test_compaction_merges_uncovered_runs_without_discarding_parts(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, maintenance={"compaction_interval_seconds": 1})
    cluster = start_small_cluster(start_cluster, "--settings", settings_path)
    rows_sql = "SELECT i % 10 AS store, '{}' AS amount FROM range(1000) t(i)"
    cluster.load_query("sales", rows_sql.format(1), "--create", "--cluster-by", "store")
    create_view(cluster, "totals", "SELECT store, sum(amount::INTEGER) FROM sales GROUP BY ALL")
    for _ in range(14):
        cluster.load_query("sales", rows_sql.format("the view fails on this text"))
    wait_until(lambda: describe_table(cluster, "sales")["run_count"] < 10)
    (view,) = json.loads(cluster.run_command("materialized-view", "list").stdout)
    assert (view["covered_row_count"], view["table_row_count"]) == (1000, 15_000)


def test_row_that_fails_leaves_only_its_segment_uncovered(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, maintenance={"compaction_interval_seconds": 1})
    cluster = start_small_cluster(start_cluster, "--settings", settings_path)
    rows_sql = "SELECT {0} + i % 4 AS day, if(i = {1}, 2147483647, 1)::INTEGER AS amount FROM range(400) t(i)"
    cluster.load_query("sales", rows_sql.format(0, -1), "--create", "--partition-by", "day")
    create_view(cluster, "totals", "SELECT sum(amount + amount) FROM sales")

    def count_uncovered_rows():
        (view,) = json.loads(cluster.run_command("materialized-view", "list").stdout)
        return view["table_row_count"] - view["covered_row_count"]

    for first_day, overflowing_row in ((10, 7), (20, -1)):
        cluster.load_query("sales", rows_sql.format(first_day, overflowing_row))
        wait_until(lambda: count_uncovered_rows() == 100)
