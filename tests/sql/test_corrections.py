"""Queries on which DuckDB 1.4.3 is wrong return the result of an equivalent query that avoids the defect."""

import itertools

import pytest

ROWS_SQL = """
    SELECT i, ['air', 'AIR', 'Sea', NULL][i % 4 + 1] AS mode,
           if(i > 0, TIMESTAMP '2025-03-25' + to_hours(i * 6), NULL) AS ts, ts::DATE AS d, timezone('UTC', ts) AS tz
    FROM range(40) source(i)"""
NOCASE = "mode COLLATE NOCASE"
CONDITION = "a.i >= b.i AND (a.mode <> b.mode OR a.i - b.i = 9)"
NEAREST_SQL = "SELECT a.i, max(b.i) FROM t a {} JOIN t b ON {} GROUP BY 1"
FRAME = "OVER (ORDER BY i {} BETWEEN 1 FOLLOWING AND 3 FOLLOWING) FROM t"
COLLATION_TEMPLATES = [
    "SELECT n FROM (SELECT {0}, count(*) n FROM t GROUP BY ALL)",
    "SELECT count(DISTINCT {0}), len(list(DISTINCT {0})) FROM t GROUP BY i % 3",
    "SELECT count(DISTINCT {0}) OVER (ORDER BY i) FROM t",
    *(
        f"SELECT lower(m) FROM (SELECT {{0}} m FROM t {operator} SELECT {{0}} FROM t WHERE i IN (1, 5))"
        for operator in ("UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL")
    ),
]
EQUIVALENT_QUERIES = [
    *((template.format(NOCASE), template.format("lower(mode)")) for template in COLLATION_TEMPLATES),
    *(
        (f"SELECT a.i, b.i FROM t a ASOF {kind} JOIN t b ON {condition}", NEAREST_SQL.format(kind, condition))
        for kind, condition in itertools.product(("", "LEFT"), (CONDITION, "a.i > b.i AND a.mode = 'air'"))
    ),
    *(
        tuple(f"SELECT a.i FROM t a {prefix} {kind} JOIN t b ON {CONDITION}" for prefix in ("ASOF", ""))
        for kind in ("SEMI", "ANTI")
    ),
    *(
        tuple(f"SELECT i, {call} {FRAME.format(unit)}" for call in ("lead(i ORDER BY -i DESC)", "min(i)"))
        for unit in ("ROWS", "RANGE", "GROUPS")
    ),
    *(
        (f"SELECT {call} FROM t",) * 2
        for call in ("to_base(i, 7)", "bitstring_agg(i)", "quantile_cont(i, []::DOUBLE[])")
    ),
    ("SELECT i FROM t WHERE date_trunc('day', ts) = '2025-03-26 06:00:00'", "SELECT 1 WHERE false"),
]


@pytest.fixture(scope="module")
def table_path(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("corrections") / "t.parquet"
    with cluster.connect_client() as connection:
        connection.execute(f"COPY ({ROWS_SQL}) TO '{path}'")
    cluster.run_command("load", "t", path, "--create")
    return path


@pytest.fixture
def assert_equivalent(table_path, client, plain_duckdb):
    client.execute("USE wh; SET TimeZone = 'Europe/Berlin'")
    plain_duckdb.execute(f"CREATE TABLE t AS FROM '{table_path}'; SET TimeZone = 'Europe/Berlin'")

    def compare_results(sql, reference_sql):
        expected = plain_duckdb.execute(f"{reference_sql} ORDER BY ALL").fetchall()
        assert client.execute(f"{sql} ORDER BY ALL").fetchall() == expected, sql

    return compare_results


@pytest.mark.parametrize(("sql", "reference_sql"), EQUIVALENT_QUERIES)
def test_query_matches_its_equivalent(assert_equivalent, sql, reference_sql):
    assert_equivalent(sql, reference_sql)


@pytest.mark.parametrize("column", ["ts", "d", "tz"])
def test_date_trunc_comparison_matches_unoptimized_plan(assert_equivalent, plain_duckdb, column):
    plain_duckdb.execute("PRAGMA disable_optimizer")
    for unit, operator, constant in itertools.product(
        ("hour", "day", "week", "quarter"),
        ("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"),
        ("DATE '2025-03-31'", "TIMESTAMP '2025-04-01 06:30:00'"),
    ):
        call = f"date_trunc('{unit}', {column})"
        for sql in (
            f"SELECT i, {constant} {operator} {call} FROM t",
            f"SELECT i FROM t WHERE {call} {operator} {constant}",
        ):
            assert_equivalent(sql, sql)
