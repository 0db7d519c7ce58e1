"""S8, V6, B8: compaction makes progress while short queries saturate the workers."""

import time

from harness.commands import create_reader_token, describe_table
from harness.polling import poll_until
from harness.queries import connect_uncached, repeat_queries
from harness.tables import write_parquet

USER_COUNT = 24
LOAD_COUNT = 11
ROWS_PER_LOAD = 200_000
TIMEOUT_SECONDS = 90
SHORT_QUERY = "SELECT count(*) FROM wh.depots WHERE md5(id::VARCHAR) LIKE '00%'"
VIEW_KEYS = ["route, day", "customer, day", "route, carrier", "customer, carrier"]


def check_compaction(start_cluster, tmp_path, view_keys, user_count):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
    cluster.create_table("depots", "SELECT i AS id FROM range(60000) t(i)")
    path = write_parquet(
        tmp_path / "batch.parquet",
        f"""SELECT i AS id, i % 5000 AS route, (hash(i) % 20000)::INTEGER AS customer, i % 30 AS day,
                   'carrier ' || i % 11 AS carrier, i % 997 AS charge FROM range({ROWS_PER_LOAD}) t(i)""",
    )
    for table in ("shipments", "returns"):
        cluster.run_command("load", table, path, "--create", "--cluster-by", "route", "--threads", 2)
    for index, keys in enumerate(view_keys):
        query = f"SELECT {keys}, count(*), sum(charge) FROM shipments GROUP BY ALL"
        cluster.run_command("materialized-view", "create", f"totals_{index}", "--query", query)
    tokens = [create_reader_token(cluster, f"analyst_{index}", "depots") for index in range(user_count)]
    sessions = [(connect_uncached(cluster, token), SHORT_QUERY) for token in tokens]

    def count_runs():
        return {table: describe_table(cluster, table)["run_count"] for table in ("shipments", "returns")}

    with repeat_queries(sessions) as outcomes:
        time.sleep(5)
        # The table `returns` never has a view.
        for table in ("shipments", "returns"):
            for _ in range(LOAD_COUNT - 1):
                cluster.run_command("load", table, path, "--threads", 2)
        start_time = time.monotonic()
        is_compacted = poll_until(lambda: max(count_runs().values()) < LOAD_COUNT, TIMEOUT_SECONDS)
        run_counts = count_runs()
        print(f"seconds={time.monotonic() - start_time:.0f} run_counts={run_counts} query_count={len(outcomes)}")
        print(cluster.run_command("materialized-view", "list").stdout)
    start_time = time.monotonic()
    assert poll_until(lambda: max(count_runs().values()) < LOAD_COUNT, TIMEOUT_SECONDS), "no merge on idle workers"
    print(f"seconds_after_queries_ended={time.monotonic() - start_time:.0f}")
    assert all(isinstance(result, list) for _, result in outcomes)
    assert is_compacted, f"run_counts={run_counts} after {TIMEOUT_SECONDS} s"


def test_compaction_with_views_on_saturated_worker(start_cluster, tmp_path):
    check_compaction(start_cluster, tmp_path, VIEW_KEYS, USER_COUNT)


def test_compaction_without_views_control(start_cluster, tmp_path):
    check_compaction(start_cluster, tmp_path, [], USER_COUNT)


def test_compaction_with_views_on_idle_worker_control(start_cluster, tmp_path):
    check_compaction(start_cluster, tmp_path, VIEW_KEYS, user_count=0)
