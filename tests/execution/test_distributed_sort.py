"""Sorts and windows without PARTITION BY, which run in several tasks on ranges of their order."""

import json

import pytest

from harness.cluster import run_cluster
from harness.results import assert_results_equal, fetch_result

ROWS = """
    SELECT i AS id, nullif(hash(i, 1) % 500, 0)::INTEGER AS amount, (hash(i, 2) % 9000 / 100)::DECIMAL(9, 2) AS price,
           ['a', 'B', 'b', 'A long name with a common prefix ' || i % 97, NULL, ''][1 + i % 6] AS name,
           ['nan', '-inf', '-0.0', '0.0', (i % 1000)::VARCHAR][least(1 + i % 20, 5)]::DOUBLE AS real,
           DATE '2024-01-01' + (i // 40)::INTEGER AS day, if(i % 10 = 0, i, 7) AS skewed
    FROM range(12000) source(i)"""
SETTINGS = {"max_gather_rows": 1, "row_cost_factor": 1000, "max_task_milliseconds": 25}


@pytest.fixture(scope="module", params=[SETTINGS, {**SETTINGS, "max_fan_out": 2}], ids=["direct", "relays"])
def client(tmp_path_factory, request):
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": request.param}))
    arguments = ("--workers", 4, "--worker-threads", 2, "--settings", settings_path)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster, cluster.connect_client() as connection:
        cluster.load_query("sales", ROWS, "--create", "--partition-by", "id // 3000")
        connection.execute(f"CREATE TABLE memory.sales AS {ROWS}")
        yield connection


def assert_equal_to_local_result(client, sql, is_ordered=True):
    """`{0}` in `sql` stands for the table."""
    expected = fetch_result(client, sql.format("memory.sales"))
    assert_results_equal(fetch_result(client, sql.format("wh.sales")), expected, is_ordered)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM {0} ORDER BY amount, id",
        "SELECT id, name FROM {0} ORDER BY name DESC NULLS FIRST, real NULLS FIRST, id DESC",
        "SELECT id FROM {0} ORDER BY name COLLATE NOCASE, id",
        "SELECT id FROM {0} ORDER BY [amount, skewed] DESC, to_hours(amount) - to_days(id % 9), id",
        "SELECT skewed FROM {0} ORDER BY skewed",
        "SELECT 1 + amount FROM {0} WHERE id % 5000 = 1 ORDER BY amount",
        "SELECT id FROM {0} WHERE id % 2 = 2 ORDER BY amount",
        "SELECT amount, day, count(*) FROM {0} GROUP BY ALL ORDER BY 3 DESC, 1, 2",
        "SELECT id FROM {0} UNION ALL SELECT -id FROM {0} WHERE amount < 9 ORDER BY 1 DESC",
        "SELECT a.id, b.id FROM {0} a FULL JOIN {0} b ON a.id = b.skewed * 2 ORDER BY 2, 1",
        "WITH s AS MATERIALIZED (SELECT DISTINCT id FROM {0}) SELECT id FROM s WHERE id + 5 IN (FROM s) ORDER BY -id",
        "SELECT list(id) FROM (FROM {0} ORDER BY amount, id)",
    ],
)
def test_sorted_result_equals_duckdb(client, sql):
    assert_equal_to_local_result(client, sql)


@pytest.mark.parametrize(
    "functions",
    [
        "row_number() OVER (ORDER BY name, id), ntile(7) OVER (ORDER BY name, id), ntile(50000) OVER by_id",
        "rank() OVER by_name, dense_rank() OVER by_name, percent_rank() OVER by_name, cume_dist() OVER by_name",
        "rank() OVER (ORDER BY name COLLATE NOCASE), dense_rank() OVER (ORDER BY real DESC)",
        "rank() OVER (ORDER BY skewed), rank() OVER (ORDER BY amount DESC), ntile(12000) OVER by_id",
        "sum(price) OVER by_amount, sum(amount) OVER by_amount, count(amount) OVER by_amount, count(*) OVER by_amount",
        "avg(price) OVER by_amount, avg(amount) OVER by_amount, avg(id::DOUBLE) OVER by_amount, avg(amount) OVER ()",
        "min(day) OVER by_amount, max(real) OVER by_amount, min(real) OVER by_amount, max(amount) OVER by_amount",
        "sum(price) FILTER (amount > 300) OVER by_amount, count(*) FILTER (amount = 9) OVER by_amount",
        "sum(amount) OVER (ORDER BY day, id ROWS UNBOUNDED PRECEDING), sum(amount) OVER (), count(*) OVER ()",
        "rank() OVER by_amount, lag(id) OVER (PARTITION BY day ORDER BY id), max(id) OVER (PARTITION BY amount % 7)",
        "lag(amount, 2) OVER (ORDER BY day, id), sum(amount) OVER (ORDER BY day, id ROWS 3 PRECEDING)",
        "lead(name, 100, 'none') OVER by_id, lag(price) OVER by_id, lag(id, -3) OVER by_id, lead(id, 0) OVER by_id",
        "list(amount) OVER (by_id ROWS BETWEEN 2 PRECEDING AND 5 FOLLOWING EXCLUDE CURRENT ROW), count(*) OVER ()",
        "row_number() OVER by_id, nth_value(id, 2) OVER (by_id ROWS BETWEEN 60 FOLLOWING AND 70 FOLLOWING)",
        "lag(amount IGNORE NULLS) OVER by_id, lag(id, 101) OVER by_id",
        "sum(id) OVER (ORDER BY day RANGE INTERVAL 2 DAY PRECEDING)",
    ],
)
@pytest.mark.parametrize("predicate", ["true", "id % 5000 = 1", "id % 20000 = 1", "id % 2 = 2"])
def test_window_equals_duckdb(client, functions, predicate):
    windows = "by_name AS (ORDER BY name DESC, day), by_amount AS (ORDER BY amount NULLS FIRST)"
    windows += ", by_id AS (ORDER BY name NULLS FIRST, id DESC)"
    sql = f"SELECT id, {functions} FROM {{0}} WHERE {predicate} WINDOW {windows} ORDER BY id"
    assert_equal_to_local_result(client, sql)


@pytest.mark.parametrize("key", ["amount", "skewed", "id % 2"])
def test_windows_agree_on_the_order_of_ties(client, key):
    source = f"(SELECT id, {{}} FROM wh.sales WINDOW w AS (ORDER BY {key}))"
    for functions in ("lag(id) OVER w AS previous, lead(id) OVER w AS next", "lag(id) OVER w, row_number() OVER w"):
        rows = client.execute(f"FROM {source.format(functions)}").fetchall()
        if "row_number" in functions:
            rows.sort(key=lambda row: row[2])
            assert [row[1] for row in rows] == [None, *(row[0] for row in rows[:-1])]
        else:
            assert {(previous, id) for id, previous, _ in rows if previous is not None} == {
                (id, following) for id, _, following in rows if following is not None
            }


@pytest.mark.parametrize(
    "predicate",
    [
        "row_number() OVER (PARTITION BY name ORDER BY amount DESC, id) <= 3",
        "row_number() OVER (PARTITION BY amount % 7, real ORDER BY name NULLS FIRST, id DESC) = 2",
        "rank() OVER (PARTITION BY name COLLATE NOCASE ORDER BY skewed) BETWEEN 1 AND 5 AND amount > 100",
        "rank() OVER (PARTITION BY day ORDER BY name, real) < 4",
        "rank() OVER (ORDER BY day DESC) <= 41",
        "rank() OVER (PARTITION BY id ORDER BY day) < 1",
        "dense_rank() OVER (PARTITION BY name ORDER BY day) <= 2",
        "rank() OVER (PARTITION BY day ORDER BY price) <= 2 AND count(*) OVER (PARTITION BY day) = 40",
        "rank() OVER (PARTITION BY day ORDER BY price) <= 9 AND rank() OVER (PARTITION BY day ORDER BY id) <= 9",
    ],
)
def test_top_rows_per_group_equal_duckdb(client, predicate):
    assert_equal_to_local_result(client, f"FROM {{0}} QUALIFY {predicate} ORDER BY id")


@pytest.mark.parametrize("key", ["NULL", "id % 2 = 0", "amount"])
@pytest.mark.parametrize("predicate", ["true", "id % 2 = 2"])
def test_several_distinct_arguments_equal_duckdb(client, key, predicate):
    calls = """count(DISTINCT name), count(DISTINCT amount), sum(DISTINCT price) FILTER (id > 9000), count(*),
               count(DISTINCT name) FILTER (amount = 5), list_sort(list(DISTINCT amount % 3)), max(day),
               avg(price)"""
    assert_equal_to_local_result(client, f"SELECT {key}, {calls} FROM {{0}} WHERE {predicate} GROUP BY ALL ORDER BY 1")
