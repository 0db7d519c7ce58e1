"""A correction must not keep a view part that was rebuilt after the correction examined it."""

import os
import signal

from harness.cluster import get_last_query, wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.commands import create_view, start_command
from harness.configuration import TWO_WORKER_OPTIONS, write_settings
from harness.processes import get_process_state

SALES_SQL = "SELECT i AS id, i // 1000 AS day, CASE i WHEN 1500 THEN 9000 WHEN 10 THEN 8000 ELSE i END AS amount"
VIEW_SQL = "SELECT id FROM sales QUALIFY row_number() OVER (ORDER BY amount DESC) <= 1"


def test_deleted_row_that_became_a_top_row_is_not_returned(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, maintenance={"is_disabled": True})
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2, "--settings", settings_path)
    sql = f"{SALES_SQL} FROM range(2000) t(i)"
    cluster.load_query("sales", sql, "--create", "--partition-by", "day", "--cluster-by", "id")
    create_view(cluster, "largest", VIEW_SQL)
    restart_with_environment(cluster, "coordinator-1", SPLITPLAN_PAUSE_AT="replacement.before_commit")
    running, paused = (get_process(cluster, f"coordinator-{index}") for index in (0, 1))

    # The id of the second largest row is outside the range of every view segment.
    load = start_command(cluster, "load", "sales", "--replace-where", "id = 10", "--endpoint", paused["address"])
    try:
        wait_until(lambda: get_process_state(paused["pid"]) == "T")
        cluster.load_files("sales", "--replace-where", "id = 1500", "--endpoint", running["address"])
        cluster.run_command(
            "materialized-view", "create", "largest", "--query", VIEW_SQL, "--endpoint", running["address"]
        )
    finally:
        os.kill(paused["pid"], signal.SIGCONT)
    error = load.communicate(timeout=60)[1]
    assert load.returncode == 0, error

    create_view(cluster, "largest", VIEW_SQL)
    with cluster.connect_client() as client:
        assert client.execute("SELECT id FROM wh.sales ORDER BY amount DESC LIMIT 1").fetchall() == [(1999,)]
        assert get_last_query(client)["materialized_views"] == "largest"
