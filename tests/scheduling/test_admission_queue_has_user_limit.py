"""I1, I6: the quarter of max_running_queries that one user cannot take remains available to other users."""

import contextlib
import json
import threading

import duckdb

from harness.commands import create_token
from harness.polling import poll_until

MAX_RUNNING_QUERIES = 8
MAX_RUNNING_PER_USER = 6
SLOW_QUERY = "SELECT levenshtein(repeat('a', 300000 + id), repeat('b', 300000 + id)) FROM wh.shipments WHERE id = 1"


def run_slow_query(cursor):
    with contextlib.suppress(duckdb.Error):
        cursor.execute("SET splitplan_statement_timeout_seconds = 25")
        cursor.execute(SLOW_QUERY).fetchall()


def check_second_user(start_cluster, tmp_path, waiting_count):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": {"max_running_queries": MAX_RUNNING_QUERIES}}))
    cluster = start_cluster(
        "--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB", "--settings", settings_path
    )
    cluster.create_table("shipments", "SELECT i AS id FROM range(1000) t(i)")
    first_user = cluster.connect(create_token(cluster, "first", "reader", "shipments"))
    second_user = cluster.connect(create_token(cluster, "second", "reader", "shipments"))
    cursors = [first_user.cursor() for _ in range(MAX_RUNNING_PER_USER + waiting_count)]
    threads = [threading.Thread(target=run_slow_query, args=(cursor,)) for cursor in cursors]
    expected_counts = {"running": MAX_RUNNING_PER_USER, "queued": waiting_count}

    def count_states():
        return dict(first_user.execute("SELECT state, count(*) FROM splitplan_queries() GROUP BY state").fetchall())

    try:
        for index, thread in enumerate(threads):
            thread.start()
            assert poll_until(lambda index=index: sum(count_states().values()) == index + 1, timeout_seconds=10)
        assert poll_until(lambda: count_states() == expected_counts, timeout_seconds=10)
        assert second_user.execute("SELECT sum(id) FROM wh.shipments").fetchall() == [(499500,)]
    finally:
        for cursor in cursors:
            cursor.interrupt()
        for thread in threads:
            thread.join()


def test_second_user_runs_beside_full_queue(start_cluster, tmp_path):
    check_second_user(start_cluster, tmp_path, waiting_count=MAX_RUNNING_QUERIES)


def test_second_user_runs_beside_shorter_queue_control(start_cluster, tmp_path):
    check_second_user(start_cluster, tmp_path, waiting_count=MAX_RUNNING_QUERIES - 1)
