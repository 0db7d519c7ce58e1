"""Random joins in which local files are compared with each other and with remote tables equal plain DuckDB's."""

import random

import pytest

from harness.cluster import connect_plain_duckdb

pytestmark = pytest.mark.shares_cluster


ROWS_SQL = """SELECT i AS id, (hash(i, {seed}) % 40)::BIGINT AS x, nullif(hash(i, {seed}, 1) % 40, 7)::BIGINT AS y,
                     nullif(hash(i, {seed}, 2) % 5, 4)::BIGINT AS region FROM range({row_count}) t(i)"""
COMPARISONS = [
    "{0}.region = {1}.region",
    "{0}.region IS NOT DISTINCT FROM {1}.region",
    "{0}.region < {1}.region",
    "{0}.x + 1 >= {1}.y",
    "{0}.region = {1}.region AND {0}.x > {1}.x",
    "{0}.region = {1}.region AND ({0}.x + {1}.x) % 2 = 0",
    "{0}.x = {1}.y",
]
CONTEXTS = [
    "{0}",
    "SELECT first_id, count(*), sum(second_id) FROM ({0}) GROUP BY ALL",
    "{0} UNION ALL SELECT id, x, y FROM wh.facts",
    "SELECT id, second_id FROM wh.links LEFT JOIN ({0}) ON first_id = id",
    "SELECT id FROM wh.links WHERE x IN (SELECT second_id FROM ({0}))",
]


def generate_query(generator, directory):
    aliases = ["a", "b", "c"][: generator.randint(2, 3)]
    remote_aliases = ["f", "l"][: generator.randint(1, 2)]
    sources = [f"'{directory}/{generator.choice([60, 900])}.parquet' {alias}" for alias in aliases]
    sources += ["wh.facts f", "wh.links l"][: len(remote_aliases)]
    predicates = [f"{alias}.id = {generator.choice(remote_aliases)}.{generator.choice('xy')}" for alias in aliases]
    predicates += ["f.x = l.id"] * (len(remote_aliases) - 1)
    predicates += [generator.choice(COMPARISONS).format(*generator.sample(aliases, 2)) for _ in aliases[1:]]
    generator.shuffle(sources)
    columns = "a.x AS first_id, b.id AS second_id, f.id AS fact_id"
    sql = f"SELECT {columns} FROM {', '.join(sources)} WHERE {' AND '.join(predicates)}"
    return generator.choice(CONTEXTS).format(sql)


def test_random_joins_equal_plain_duckdb(cluster, client, tmp_path):
    oracle = connect_plain_duckdb().execute("CREATE SCHEMA wh")
    for seed, (table, row_count) in enumerate([("facts", 500), ("links", 50)]):
        rows_sql = ROWS_SQL.format(seed=seed, row_count=row_count)
        cluster.load_query(table, rows_sql, "--create")
        oracle.execute(f"CREATE TABLE wh.{table} AS {rows_sql}")
    for row_count in (60, 900):
        rows_sql = ROWS_SQL.format(seed=row_count, row_count=row_count)
        oracle.execute(f"COPY ({rows_sql}) TO '{tmp_path}/{row_count}.parquet'")
    generator = random.Random(1)
    for _ in range(300):
        sql = generate_query(generator, tmp_path)
        rows, expected_rows = (sorted(session.execute(sql).fetchall(), key=str) for session in (client, oracle))
        assert rows == expected_rows, sql
