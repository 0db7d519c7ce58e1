"""Aggregates and a top-n per group with so many groups that tasks bypass, flush and partition their tables."""

import pytest

from harness.cluster import run_cluster
from harness.results import assert_results_equal, fetch_result

ROWS = """
    SELECT i AS id, nullif(hash(i) % 900000, 5)::INTEGER AS key, nullif(i % 11, 0)::INTEGER AS amount,
           if(i % 3 = 0, 'a long prefix of the name ', '') || nullif(hash(i, 1) % 700000, 5) AS name,
           ['', 'short', 'longer than twelve bytes', NULL][1 + i % 4] AS label
    FROM range(700000) source(i)"""


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    arguments = ("--workers", 1, "--worker-threads", 1)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster, cluster.connect_client() as connection:
        cluster.load_query("events", ROWS, "--create", "--partition-by", "id // 300000")
        connection.execute(f"CREATE TABLE memory.events AS {ROWS}")
        yield connection


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT key, count(*), count(amount), sum(amount) FILTER (id > 9), avg(amount), min(name) FROM {} GROUP BY 1",
        "SELECT name, label, max(label), bool_or(amount > 5), floor(var_pop(amount) + 0.001) FROM {} GROUP BY ALL",
        "SELECT key, list_sort(list(name)), quantile_disc(amount, 0.3), arg_max(label, id) FROM {} GROUP BY ALL",
        "SELECT DISTINCT name, key % 2 FROM {}",
        "SELECT label, name, grouping(name), sum(amount) FROM {} GROUP BY ROLLUP (label, name)",
        "SELECT label, count(DISTINCT name), count(DISTINCT key), sum(amount) FROM {} GROUP BY ALL",
        "SELECT id // 3, sum(amount), min(name) FROM {} GROUP BY ALL",
        "SELECT amount, count(DISTINCT name) FILTER (id % 3 > 0), sum(DISTINCT key), count(*) FROM {} GROUP BY ALL",
        "SELECT key % 500, quantile_cont(key, 0.37), quantile_cont(amount, 1), median(key) FROM {} GROUP BY ALL",
        "SELECT upper(label) || amount, floor(stddev(key)), max(repeat(label, amount)) FROM {} GROUP BY ALL",
        "FROM {} QUALIFY row_number() OVER (PARTITION BY name ORDER BY id DESC) = 1",
        "FROM {} QUALIFY rank() OVER (PARTITION BY label ORDER BY id // 9 DESC, name) <= 20",
    ],
)
def test_result_equals_duckdb(client, sql):
    summary = f"SELECT count(*), sum(hash(result)) FROM ({sql}) result"
    expected = fetch_result(client, summary.format("memory.events"))
    assert_results_equal(fetch_result(client, summary.format("wh.events")), expected)
