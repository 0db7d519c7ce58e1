"""Random window functions over many vectors of rows, with keys of every sortable kind, compared with plain DuckDB."""

import random

import pytest

from harness.cluster import run_cluster
from harness.results import assert_results_equal, fetch_result

ROWS = """
    SELECT i AS id, nullif(hash(i) % 300, 5)::INTEGER - 150 AS small,
           (hash(i % 5000, 1)::HUGEINT - 2 ** 63)::HUGEINT AS wide,
           [-9223372036854775808, 9223372036854775807, 0, NULL][1 + (hash(i, 2) % 4)::INTEGER]::BIGINT AS extreme,
           ['nan', '-0.0', '0.0', '-inf', 'inf', '-1.5', '2', NULL][1 + (hash(i, 3) % 8)::INTEGER]::DOUBLE AS ratio,
           if(i % 3 = 0, 'a long prefix of the näme ', '') || nullif(hash(i, 4) % 700, 5) AS name,
           TIMESTAMP '2020-01-01' + to_seconds((hash(i, 5) % 100000000)::BIGINT) AS time,
           (nullif(i % 11, 0) / 7)::DECIMAL(9, 3) AS amount, NULL::VARCHAR AS absent, i % 2 = 0 AS flag
    FROM range(20000) source(i)"""
KEYS = ["small", "wide * 1000", "extreme", "ratio", "name", "time", "time::DATE", "amount", "absent", "flag"]
PEER_CALLS = ["rank()", "dense_rank()", "count(*)", "count(name)", "sum(amount)", "sum(extreme)"]
ROW_CALLS = ["row_number()", "ntile(7)", "lag(name)", "lead(time, 3)", "first_value(small)", "last_value(name)"]
BOUNDS = ["UNBOUNDED PRECEDING", "5 PRECEDING", "1 PRECEDING", "CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING"]


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    arguments = ("--workers", 1, "--worker-threads", 2)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster, cluster.connect_client() as connection:
        cluster.load_query("events", f"SELECT * REPLACE (wide::DECIMAL(30) AS wide) FROM ({ROWS})", "--create")
        connection.execute("CREATE TABLE memory.events AS FROM wh.events")
        yield connection


def draw_keys(generator):
    partitions = ", ".join(generator.sample(KEYS, generator.randint(0, 2)))
    orders = [
        f"{key} {generator.choice(['ASC', 'DESC'])} NULLS {generator.choice(['FIRST', 'LAST'])}"
        for key in generator.sample(KEYS, generator.randint(1, 3))
    ]
    return partitions, orders


def draw_call(generator):
    partitions, orders = draw_keys(generator)
    call, frame = generator.choice(PEER_CALLS), ""
    if generator.random() < 0.6:
        orders.append("id")
        first_index, last_index = sorted(generator.sample(range(len(BOUNDS)), 2))
        call = generator.choice(ROW_CALLS + PEER_CALLS)
        frame = f"ROWS BETWEEN {BOUNDS[first_index]} AND {BOUNDS[last_index]}"
    return f"{call} OVER ({partitions and 'PARTITION BY'} {partitions} ORDER BY {', '.join(orders)} {frame})"


@pytest.mark.parametrize("seed", range(4))
def test_result_equals_duckdb(client, seed):
    generator = random.Random(seed)
    for _ in range(40):
        sql = f"SELECT sum(hash(id, name, value)) FROM (SELECT id, name, {draw_call(generator)} AS value FROM {{}})"
        expected = client.execute(sql.format("memory.events")).fetchall()
        assert client.execute(sql.format("wh.events")).fetchall() == expected, sql


@pytest.mark.parametrize("seed", range(2))
def test_rank_filter_keeps_the_first_rows(client, seed):
    generator = random.Random(seed)
    for _ in range(60):
        partitions, orders = draw_keys(generator)
        window = f"{partitions and 'PARTITION BY'} {partitions} ORDER BY {', '.join(orders)}"
        sql = f"SELECT count(*), sum(hash(id)) FROM (FROM {{}} QUALIFY rank() OVER ({window}) <= 3)"
        expected = client.execute(sql.format("memory.events")).fetchall()
        assert client.execute(sql.format("wh.events")).fetchall() == expected, sql


def test_calls_share_one_sort_in_memory(client):
    sql = """
        SELECT id, rank() OVER (PARTITION BY flag, small ORDER BY amount), count(*) OVER (PARTITION BY small, flag),
               lag(name) OVER (PARTITION BY flag, small ORDER BY amount, id) FROM {} ORDER BY id"""
    expected = fetch_result(client, sql.format("memory.events"))
    assert_results_equal(fetch_result(client, sql.format("wh.events")), expected)
    client.execute(f"EXPLAIN ANALYZE {sql.format('wh.events')}").fetchall()
    names = client.execute("SELECT operator_name FROM splitplan_last_profile()").fetchall()
    assert [name for (name,) in names if "WINDOW" in name] == ["MEMORY_WINDOW"]
