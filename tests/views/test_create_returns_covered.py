"""`materialized-view create` must return only once the table's initial rows are covered (V5)."""

import json

from harness.cluster import wait_until
from harness.commands import start_command
from harness.configuration import TWO_WORKER_OPTIONS, write_settings

ROW_COUNT = 50_000
SLOW_KEY = "left(" + "sha256(" * 40 + "id::VARCHAR" + ")" * 40 + ", 1)"
VIEW = f"SELECT {SLOW_KEY}, count(*) FROM shipments GROUP BY ALL"


def check_created_view(start_cluster, tmp_path, later_load_count):
    settings_path = write_settings(tmp_path, maintenance={"compaction_interval_seconds": 1})
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--settings", settings_path)
    path = cluster.create_table("shipments", f"SELECT i AS id FROM range({ROW_COUNT}) t(i)", "--cluster-by", "id")
    for _ in range(6):
        cluster.run_command("load", "shipments", path)
    creation = start_command(cluster, "materialized-view", "create", "by_digest", "--query", VIEW)
    wait_until(lambda: "by_digest" in cluster.run_command("materialized-view", "list").stdout)
    for _ in range(later_load_count):  # The eighth run completes a tier, so background compaction merges all of them.
        cluster.run_command("load", "shipments", path)
    output, errors = creation.communicate(timeout=300)
    assert creation.returncode == 0, errors
    assert json.loads(output)["covered_row_count"] >= 7 * ROW_COUNT


def test_create_covers_initial_rows_beside_compaction(start_cluster, tmp_path):
    check_created_view(start_cluster, tmp_path, later_load_count=1)


def test_create_covers_initial_rows_control(start_cluster, tmp_path):
    check_created_view(start_cluster, tmp_path, later_load_count=0)
