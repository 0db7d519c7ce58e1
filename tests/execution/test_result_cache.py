"""The partial-result cache: what a repeated query reuses, and that reuse never changes or reveals a result."""

import json
import time

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until
from harness.metrics import fetch_metrics

SHARD_COUNT = 8
ROW_COUNT = 8000
TOTALS_QUERY = "SELECT count(*), sum(id) FROM wh.{}"
JOIN_QUERY = "SELECT count(*), sum(id * factor) FROM wh.{} JOIN factors USING (shard)"


def run_cluster_with_settings(directory, **settings):
    """The row cost gives each row group its own task."""
    (directory / "settings.json").write_text(
        json.dumps({"coordinator": {"row_cost_factor": 100_000, "max_task_milliseconds": 25, **settings}})
    )
    return run_cluster(directory / "cluster", "--worker-threads", 2, "--settings", directory / "settings.json")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster_with_settings(tmp_path_factory.mktemp("result_cache")) as running_cluster:
        yield running_cluster


def render_rows(begin_id, end_id):
    return f"""SELECT id, id % {SHARD_COUNT} AS shard, to_timestamp(id * 3600) AS created_at
               FROM range({begin_id}, {end_id}) source(id)"""


def create_table(cluster, name):
    cluster.load_query(name, render_rows(0, ROW_COUNT), "--create", "--partition-by", "shard")
    return name


@pytest.fixture
def table(cluster, request):
    return create_table(cluster, request.node.name[:40])


def run_query(client, sql):
    """Returns the rows, and the row group counts of the hits and of the misses."""
    rows = client.execute(sql).fetchall()
    statistics = get_last_query(client)
    return rows, statistics["result_cache_hit_count"], statistics["result_cache_miss_count"]


def count_hits(client, sql):
    """Also checks the result against that of an execution without the cache."""
    rows, hit_count, _ = run_query(client, sql)
    with client.cursor() as cursor:
        time_zone = client.execute("SELECT current_setting('TimeZone')").fetchone()
        cursor.execute("SET SESSION splitplan_result_cache = false").execute("SET TimeZone = ?", time_zone)
        assert run_query(cursor, sql) == (rows, 0, 0)
    return hit_count


def compute_totals(row_count):
    return [(row_count, sum(range(row_count)))]


def test_small_commit_is_in_worker_memory_before_its_first_scan(cluster, client, table):
    def is_new_segment_prefetched():
        cluster.load_query(table, render_rows(0, 1))
        assert run_query(client, TOTALS_QUERY.format(table))[2] > 0
        statistics = get_last_query(client)
        return statistics["cache_hit_count"] > 0 and statistics["cache_miss_count"] == 0

    run_query(client, TOTALS_QUERY.format(table))
    wait_until(is_new_segment_prefetched)  # A query can overtake the prefetch.


def test_repeated_query_scans_only_new_segments(cluster, client, table):
    sql = TOTALS_QUERY.format(table)
    assert run_query(client, sql) == (compute_totals(ROW_COUNT), 0, SHARD_COUNT)
    assert run_query(client, sql) == (compute_totals(ROW_COUNT), SHARD_COUNT, 0)
    for index in range(3):
        cluster.load_query(table, render_rows(ROW_COUNT + index, ROW_COUNT + index + 1))
        # A new session plans with the table's new row count.
        with cluster.connect_client(uses_result_cache=True) as new_client:
            new_client.execute("SET splitplan_verify_passes = true")  # As in `client`; settings are in the cache key.
            assert run_query(new_client, sql) == (compute_totals(ROW_COUNT + index + 1), SHARD_COUNT + index, 1)
            assert get_last_query(new_client)["rows_scanned"] == 1


def test_cache_is_on_by_default_and_explained(cluster, table):
    sql = TOTALS_QUERY.format(table)
    output = cluster.run_command("sql", "-c", f"{sql}; EXPLAIN (ANALYZE, FORMAT json) {sql}").stdout
    assert f'"result_cache_hit_count": "{SHARD_COUNT}"' in output


def test_disabled_cache_stores_nothing(cluster, client, table):
    with cluster.connect_client(uses_result_cache=False) as uncached_client:
        uncached_client.execute(TOTALS_QUERY.format(table)).fetchall()
    assert count_hits(client, TOTALS_QUERY.format(table)) == 0


def test_rewritten_segments_are_scanned_again(cluster, client, table):
    sql = TOTALS_QUERY.format(table)
    cluster.load_query(table, render_rows(ROW_COUNT, ROW_COUNT + 1))
    assert count_hits(client, sql) == 0
    cluster.run_command("compact", table)
    assert run_query(client, sql) == (compute_totals(ROW_COUNT + 1), SHARD_COUNT - 1, 1)
    cluster.load_files(table, "--replace-where", f"id = {ROW_COUNT}")
    assert run_query(client, sql) == (compute_totals(ROW_COUNT), SHARD_COUNT - 1, 1)
    cluster.load_files(table, "--replace-where", "shard = 3")
    assert count_hits(client, sql) == SHARD_COUNT - 1


def count_merges(cluster):
    address = next(process["metrics_address"] for process in cluster.processes if process["role"] == "coordinator")
    return fetch_metrics(address).get("splitplan_result_cache_merges_total", 0)


@pytest.mark.parametrize(
    ("name", "sql"),
    [
        ("merged_totals", TOTALS_QUERY),
        ("merged_groups", "SELECT id * 1000, avg(id), max(created_at) FROM wh.{} GROUP BY 1, created_at ORDER BY ALL"),
        ("merged_summaries", "SELECT shard, median(id), count(DISTINCT id) FROM wh.{} GROUP BY ALL ORDER BY ALL"),
    ],
)
def test_merged_entry_survives_appends_and_rewrites(cluster, client, name, sql):
    sql = sql.format(name)
    cluster.load_query(name, render_rows(0, 640), "--create", "--partition-by", "id // 10")
    merge_count = count_merges(cluster)

    def is_entry_merged():
        """A merge can time out, and only a miss requests another."""
        cluster.load_query(name, render_rows(639, 640), "--replace-where", "id = 639")
        count_hits(client, sql)
        return count_merges(cluster) > merge_count

    wait_until(is_entry_merged)
    cluster.load_query(name, render_rows(640, 641))
    assert count_hits(client, sql) >= 63
    cluster.load_files(name, "--replace-where", "id = 0")
    assert count_hits(client, sql) <= 65


def test_changed_schema_and_recreated_table_miss(cluster, client, table):
    sql = f"SELECT count(COLUMNS(*)), sum(id) FROM wh.{table}"
    assert count_hits(client, sql) == 0
    cluster.run_command("table", "add-column", table, "note", "text")
    cluster.load_query(table, f"SELECT *, 'late' AS note FROM ({render_rows(0, 1)})")
    with cluster.connect_client(uses_result_cache=True) as new_client:
        assert [count_hits(new_client, sql) for _ in range(2)] == [0, SHARD_COUNT + 1]
    cluster.run_command("table", "drop", table)
    cluster.load_query(table, render_rows(1, ROW_COUNT + 1), "--create", "--partition-by", "shard")
    assert count_hits(client, sql) == 0


def test_older_snapshots_omit_cached_newer_rows(cluster, client, table):
    sql = TOTALS_QUERY.format(table)
    with client.cursor() as transaction:
        run_query(transaction.execute("BEGIN"), sql)
        past_sql = f"{sql} AT (VERSION => {get_last_query(transaction)['snapshot_id']})"
        cluster.load_query(table, render_rows(ROW_COUNT, ROW_COUNT + 1))
        assert run_query(client, sql) == (compute_totals(ROW_COUNT + 1), SHARD_COUNT, 1)
        assert run_query(transaction, sql) == (compute_totals(ROW_COUNT), SHARD_COUNT, 0)
    for expected_hit_count in (0, SHARD_COUNT):
        assert run_query(client, past_sql)[:2] == (compute_totals(ROW_COUNT), expected_hit_count)


def test_time_zones_have_separate_entries(client, table):
    sql = f"SELECT hour(created_at), sum(id) FROM wh.{table} GROUP BY ALL ORDER BY ALL"
    time_zones = ["UTC", "Asia/Kolkata", "UTC", "Asia/Kolkata"]
    hit_counts = [count_hits(client.execute("SET TimeZone = ?", [time_zone]), sql) for time_zone in time_zones]
    assert hit_counts == [0, 0, SHARD_COUNT, SHARD_COUNT]


def test_changed_upload_misses(client, table):
    client.execute(f"CREATE TABLE factors AS SELECT shard, 2 AS factor FROM range({SHARD_COUNT}) source(shard)")
    assert [count_hits(client, JOIN_QUERY.format(table)) for _ in range(2)] == [0, SHARD_COUNT]
    client.execute("UPDATE factors SET factor = 3 WHERE shard = 1")
    assert count_hits(client, JOIN_QUERY.format(table)) == 0


def test_commit_to_a_broadcast_table_misses(cluster, client, table):
    sql = JOIN_QUERY.format(table).replace("factors", "wh.factors")
    cluster.load_query("factors", f"SELECT shard, 2 AS factor FROM range({SHARD_COUNT}) source(shard)", "--create")
    assert [count_hits(client, sql) for _ in range(2)] == [0, SHARD_COUNT + 1]
    cluster.load_query("factors", "SELECT 1 AS shard, 5 AS factor")
    assert count_hits(client, sql) == 1


def test_nondeterministic_stages_are_not_cached(client, table):
    for sql in [
        "SELECT count(*) FROM wh.{0} WHERE id * random() < 100",
        "SELECT sum(id) FROM wh.{0} USING SAMPLE 50 PERCENT (bernoulli)",
        "SELECT any_value(id) FROM wh.{0}",
        "SELECT count(*) FROM wh.{0} WHERE age(created_at) > INTERVAL 1 DAY",
        "SELECT max(make_time(id % 24, 0, 0)::TIMETZ) FROM wh.{0}",
        "SELECT sum(id / 7) FROM wh.{0}",
        "SELECT sum(id) FROM (FROM wh.{0} LIMIT 10)",
    ]:
        assert [run_query(client, sql.format(table))[1] for _ in range(2)] == [0, 0], sql


def test_scan_with_a_nondeterministic_input_is_repeated(cluster, client, table):
    cluster.load_query("one_row", "SELECT 1 AS id", "--create")
    sql = f"SELECT sum(id * factor) FROM wh.{table}, (SELECT (random() * 1e9)::BIGINT AS factor FROM wh.one_row)"
    assert len({client.execute(sql).fetchone() for _ in range(6)}) > 1
    assert run_query(client, sql)[1:] == (0, 0)


def test_entries_are_private_and_require_the_grant(cluster, client, table):
    sql = TOTALS_QUERY.format(table)
    assert count_hits(client, sql) == 0
    created = json.loads(cluster.run_command("token", "create", "analyst", "--tables", table).stdout)
    with connect_warehouse(cluster.endpoint, created["token"], uses_result_cache=True) as analyst:
        assert [count_hits(analyst, sql) for _ in range(2)] == [0, SHARD_COUNT]
        cluster.run_command("token", "ungrant", created["token_id"], table)
        with pytest.raises(duckdb.Error, match=r"PERMISSION_DENIED|does not exist"):
            analyst.execute(sql).fetchall()


def test_entries_survive_worker_loss(cluster, client, table):
    sql = TOTALS_QUERY.format(table)
    assert count_hits(client, sql) == 0
    cluster.load_query(table, render_rows(ROW_COUNT, ROW_COUNT + SHARD_COUNT))
    cluster.kill_process("worker-0")
    try:
        assert [count_hits(client, sql) for _ in range(2)] == [SHARD_COUNT, 2 * SHARD_COUNT]
    finally:
        cluster.start_processes()


def test_entries_expire_with_uploads(tmp_path):
    def is_evicted_after_ttl():
        time.sleep(2)  # A query renews the entry.
        return run_query(client, sql)[1] == 0

    with (
        run_cluster_with_settings(tmp_path, upload_ttl_seconds=1) as cluster,
        cluster.connect_client(uses_result_cache=True) as client,
    ):
        sql = TOTALS_QUERY.format(create_table(cluster, "events"))
        assert run_query(client, sql)[2] == SHARD_COUNT
        wait_until(is_evicted_after_ttl)
