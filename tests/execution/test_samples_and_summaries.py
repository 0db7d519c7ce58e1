"""USING SAMPLE, SUMMARIZE and holistic aggregates of a table that several tasks scan.

The samples without a seed are tested with bounds of at least 8 standard deviations. A repeated task counts in
rows_scanned again.
"""

import json

import pytest

from harness.cluster import get_last_query, run_cluster
from harness.metrics import count_coordinator_uses
from harness.results import assert_results_equal, fetch_result

ROW_COUNT = 1_000_000
ROWS = f"""
    SELECT i AS id, nullif(hash(i) % 1000, 5)::INTEGER AS key, (hash(i, 1) % 100000 / 100)::DECIMAL(9, 2) AS amount,
           ['a', 'b', 'b', NULL][1 + i % 4] AS label, TIMESTAMP '2026-01-01' + to_seconds(i) AS time
    FROM range({ROW_COUNT}) source(i)"""
# The ids of the first 100,000 rows are deleted.
LIVE_ROW_COUNT = 900_000


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    arguments = ("--workers", 2, "--worker-threads", 2)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster, cluster.connect_client() as connection:
        cluster.load_query("events", ROWS, "--create", "--partition-by", "id % 4")
        cluster.load_query("events", f"{ROWS} LIMIT 0", "--replace-where", "id < 100000")
        connection.execute(f"CREATE TABLE memory.events AS {ROWS} WHERE i >= 100000")
        yield connection


def fetch_row(client, sql):
    return client.execute(sql).fetchone()


def test_bernoulli_sample_reads_only_its_rows(client):
    sql = "SELECT count(*), count(DISTINCT id), min(id) FROM wh.events USING SAMPLE 1% (bernoulli)"
    row_count, distinct_count, min_id = fetch_row(client, sql)
    assert row_count == distinct_count == pytest.approx(9000, abs=800)
    assert min_id >= 100_000
    assert get_last_query(client)["rows_scanned"] < LIVE_ROW_COUNT / 10


def test_seeded_system_sample_is_repeatable_and_reads_only_its_rows(client):
    sql = "SELECT count(*), sum(hash(id)) FROM wh.events USING SAMPLE 10% (system, {})"
    first = fetch_row(client, sql.format(1))
    assert 0 < first[0] <= get_last_query(client)["rows_scanned"] < LIVE_ROW_COUNT / 2
    assert fetch_row(client, sql.format(1)) == first != fetch_row(client, sql.format(2))


@pytest.mark.parametrize(("sample", "row_count"), [("0%", 0), ("100%", LIVE_ROW_COUNT), ("0 ROWS", 0), ("7 ROWS", 7)])
def test_sample_has_the_requested_size(client, sample, row_count):
    assert fetch_row(client, f"SELECT count(DISTINCT id) FROM wh.events USING SAMPLE {sample}") == (row_count,)


def test_filters_apply_before_and_after_a_sample(client):
    sql = """SELECT count(*), count(*) FILTER (label = 'b' AND key < 500)
             FROM (FROM (FROM wh.events WHERE label = 'b') USING SAMPLE 10% (bernoulli)) WHERE key < 500"""
    row_count, matching_count = fetch_row(client, sql)
    assert row_count == matching_count == pytest.approx(22_450, abs=1500)


@pytest.mark.parametrize("source", ["wh.events", "(FROM wh.events WHERE label IS DISTINCT FROM 'c')"])
def test_sample_of_rows_is_uniform(client, source):
    sql = f"SELECT id % 4, id // 100000, count(*) FROM {source} TABLESAMPLE 36000 ROWS GROUP BY ALL"
    counts = [count for _, _, count in client.execute(sql).fetchall()]
    assert sum(counts) == 36_000
    assert counts == [pytest.approx(1000, abs=260)] * 36


def test_small_sample_of_a_table_reads_few_rows(client):
    assert len(client.execute("FROM wh.events USING SAMPLE 10").fetchall()) == 10
    assert get_last_query(client)["rows_scanned"] < 1000


@pytest.mark.parametrize(
    "calls",
    [
        "quantile_disc(key, [0.1, 0.95]), quantile_cont(key::DOUBLE, 0.3) FILTER (label = 'a'), count(*)",
        "mode(label), histogram(label), approx_top_k(label, 2)",
    ],
)
@pytest.mark.parametrize("keys", ["", "label,"])
def test_holistic_aggregates_equal_plain_duckdb(client, keys, calls):
    sql = f"SELECT {keys} {calls} FROM {{}}.events GROUP BY ALL ORDER BY ALL"
    assert_results_equal(fetch_result(client, sql.format("wh")), fetch_result(client, sql.format("memory")))


def test_histogram_counts_values_only_in_large_groups(start_cluster, tmp_path):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": {"max_in_memory_median_rows": 1000}}))
    cluster = start_cluster("--workers", 2, "--worker-threads", 1, "--settings", settings_path)
    columns = "i // 4 AS order_id, i % 3 AS depot_id, nullif(i % 7, 2) AS amount"
    cluster.create_table("items", f"SELECT {columns} FROM range(20000) source(i)")
    with cluster.connect_client() as connection, cluster.connect_oracle() as oracle:
        for key, counts_values in (("order_id", False), ("depot_id", True)):
            sql = f"SELECT {key}, histogram(amount), quantile_disc(amount, 0.4) FROM wh.items GROUP BY 1 ORDER BY 1"
            assert_results_equal(fetch_result(connection, sql), fetch_result(oracle, sql))
            assert (count_coordinator_uses(cluster, "counted_aggregates") > 0) == counts_values


def test_summarize_merges_one_row_per_task(client):
    exact_columns = "column_name, min, max, approx_unique, count, null_percentage"
    sql = f"SELECT {exact_columns} FROM (SUMMARIZE {{}}.events)"
    assert_results_equal(fetch_result(client, sql.format("wh")), fetch_result(client, sql.format("memory")))
    quartiles = "SELECT q25::DOUBLE, q50::DOUBLE, q75::DOUBLE FROM (SUMMARIZE wh.events) WHERE column_name = 'amount'"
    assert fetch_row(client, quartiles) == pytest.approx((250, 500, 750), abs=10)
    client.execute(f"EXPLAIN ANALYZE {quartiles}").fetchall()
    outputs = "SELECT max(row_count) FROM splitplan_last_profile() WHERE operator_name = 'OUTPUT'"
    assert fetch_row(client, outputs)[0] < 100
