"""Queries on which DuckDB 1.4.3 is wrong return the result of an equivalent query that avoids the defect."""

import itertools

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


ROWS_SQL = """
    SELECT i, ['air', 'AIR', 'Sea', NULL][i % 4 + 1] AS mode,
           if(i > 0, TIMESTAMP '2025-03-25' + to_hours(i * 6), NULL) AS ts, ts::DATE AS d, timezone('UTC', ts) AS tz
    FROM range(40) source(i)"""
NOCASE = "mode COLLATE NOCASE"
CONDITION = "a.i >= b.i AND (a.mode <> b.mode OR a.i - b.i = 9)"
NEAREST_SQL = "SELECT a.i, max(b.i) FROM t a {} JOIN t b ON {} GROUP BY 1"
EMPTY_SQL = "(FROM t WHERE i BETWEEN 2 AND 1)"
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
        (f"SELECT i, {call} OVER (ORDER BY i ROWS BETWEEN {frame}) FROM t", f"SELECT i, {definition} FROM t")
        for call, frame, definition in [
            ("lead(i ORDER BY i)", "3 FOLLOWING AND 5 FOLLOWING", "if(i < 37, i + 3, NULL)"),
            ("lag(i ORDER BY i)", "5 PRECEDING AND 3 PRECEDING", "if(i > 2, i - 3, NULL)"),
            ("row_number(ORDER BY i)", "UNBOUNDED PRECEDING AND 3 PRECEDING", "greatest(i - 1, 1)"),
            ("nth_value(i, 2 ORDER BY i DESC)", "1 PRECEDING AND CURRENT ROW", "nullif(i - 1, -1)"),
            (
                "nth_value(nullif(i, 7), 2 ORDER BY i DESC IGNORE NULLS)",
                "1 PRECEDING AND CURRENT ROW",
                "if(i IN (0, 7, 8), NULL, i - 1)",
            ),
        ]
    ),
    *(
        tuple(
            f"SELECT a.i, j FROM t a, (SELECT b.i j FROM t b WHERE {condition} ORDER BY j LIMIT 2)"
            for condition in (
                f"(a.mode COLLATE {collation}) < left(b.mode, 1)",
                "lower(a.mode) < 's' AND b.mode = 'Sea'",
            )
        )
        for collation in ("NOCASE", "de")
    ),
    (
        f"SELECT count(DISTINCT mode), count(DISTINCT {NOCASE}), count(DISTINCT mode COLLATE de) FROM t",
        "SELECT 3, 2, 3",
    ),
    (f"SELECT len(list(DISTINCT mode)), len(list(DISTINCT {NOCASE})) FROM t", "SELECT 4, 3"),
    (f"SELECT len(string_agg(DISTINCT {NOCASE})), len(string_agg(DISTINCT mode)) FROM t", "SELECT 7, 11"),
    (
        "SELECT count(date_trunc('month', c)) FROM t "
        "LEFT JOIN (SELECT i, DATE '2026-01-02' c FROM t WHERE i < 3) USING (i)",
        "SELECT 3",
    ),
    ("SELECT c, count(*) FROM (SELECT 'k' c FROM t) GROUP BY CUBE (c)", "FROM (VALUES ('k', 40), (NULL, 40))"),
    (
        "SELECT i, rank(ORDER BY i // 4) OVER (ORDER BY i // 4, i ROWS UNBOUNDED PRECEDING) FROM t",
        "SELECT i, i // 4 * 4 + 1 FROM t",
    ),
    *(
        tuple(f"SELECT a.i FROM t a {prefix} ANTI JOIN t b ON {condition}" for prefix in ("ASOF", ""))
        for condition in ("a.mode = b.mode AND a.ts > b.ts", "a.i > b.i AND a.mode = 'air'", "a.i > b.i AND b.i < 0")
    ),
    *(
        (f"SELECT a.i, b.i FROM {left} a ASOF {kind} JOIN {right} b ON a.i >= b.i", f"SELECT {columns} FROM t")
        for left, right, kinds, columns in [
            ("t", EMPTY_SQL, ("LEFT", "FULL"), "i, NULL"),
            (EMPTY_SQL, "t", ("RIGHT", "FULL"), "NULL, i"),
        ]
        for kind in kinds
    ),
    *(
        (f"SELECT i FROM (SELECT *, -10 * i AS x FROM t) WHERE {predicate}", f"SELECT i FROM t WHERE {definition}")
        for predicate, definition in [
            ("TRY_CAST(x AS TINYINT) <= 100", "i <= 12"),
            ("TRY_CAST(x AS TINYINT) NOT IN (0, -10)", "i BETWEEN 2 AND 12"),
            ("tz::VARCHAR <> 'never'", "i > 0"),
            ("[i / 4]::INTEGER[] = [1]", "i BETWEEN 3 AND 5"),
        ]
    ),
    *(
        (
            f"SELECT {first}, {second}, count(*) FROM {source} GROUP BY CUBE ({first}, {second})",
            "SELECT if(g & 1, i, NULL), if(g & 2, i, NULL), 1 FROM t, range(1, 4) sets(g) "
            "UNION ALL SELECT NULL, NULL, 40",
        )
        for first, second, source in [("i", "TRY_CAST(i AS BIGINT)", "t"), ("a.i", "b.i", "t a JOIN t b ON a.i = b.i")]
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


def test_corrections_apply_after_the_optimizer_removes_the_remote_table(table_path, client):
    sql = f"""SELECT count(b.i) FROM '{table_path}' a
        ASOF LEFT JOIN (SELECT *, DATE '2026-01-01' due FROM '{table_path}') b
        ON a.i = b.i AND a.d < b.due ANTI JOIN (FROM wh.t WHERE false) c ON c.i = a.i"""
    assert client.execute(f"SET asof_loop_join_threshold = 0; {sql}").fetchall() == [(39,)]


@pytest.mark.parametrize("predicate", ["b.i > 1", "a.mode <> b.mode"])
def test_asof_right_join_refuses_a_predicate_on_its_right_side(table_path, client, predicate):
    with pytest.raises(duckdb.Error, match=r"UNSUPPORTED.*ASOF RIGHT"):
        client.execute(f"FROM wh.t a ASOF RIGHT JOIN wh.t b ON a.i >= b.i AND {predicate}")


@pytest.mark.parametrize("key", ["7", "CASE WHEN i > 3 THEN 7 ELSE 7 END"])
@pytest.mark.parametrize(
    "join",
    [
        "a ANTI JOIN b ON a.k = b.k",
        "a ANTI JOIN b ON a.k < CASE WHEN b.i > 3 THEN 8 ELSE 9 END",
        "a WHERE NOT EXISTS (SELECT 1 FROM b WHERE a.k = b.k)",
    ],
)
def test_anti_join_on_constants_keeps_rows_if_right_side_is_empty(assert_equivalent, key, join):
    inputs = f"WITH a AS (SELECT {key} AS k, i FROM t), b AS (SELECT {key} AS k, i FROM t WHERE i % 2 = {{}})"
    assert_equivalent(f"{inputs.format(2)} SELECT count(*) FROM {join}", "SELECT count(*) FROM t")
    assert_equivalent(f"{inputs.format(1)} SELECT count(*) FROM {join}", "SELECT 0::BIGINT")


@pytest.mark.parametrize(
    ("source_type", "target_type", "maximum"),
    [("FLOAT", "TINYINT", 127), ("DOUBLE", "INTEGER", 2**31 - 1), ("DOUBLE", "USMALLINT", 65535)],
)
def test_float_that_rounds_above_maximum_does_not_wrap(table_path, client, source_type, target_type, maximum):
    def build_sql(cast_name):
        cast = f"{cast_name}(({maximum} + i % 3 / 4)::{source_type} AS {target_type})"
        return f"SELECT DISTINCT i % 3, {cast} FROM wh.t ORDER BY 1"

    assert client.execute(build_sql("TRY_CAST")).fetchall() == [(0, maximum), (1, maximum), (2, None)]
    with pytest.raises(duckdb.Error, match="out of range"):
        client.execute(build_sql("CAST"))


def test_union_in_a_recursive_term_removes_duplicates(assert_equivalent):
    sql = """WITH RECURSIVE steps(n) AS (SELECT 0::BIGINT UNION ALL SELECT row_count FROM steps,
        (SELECT count(*) row_count FROM (SELECT i % 3 FROM t UNION SELECT i % 5 FROM t)) WHERE n = 0) FROM steps"""
    assert_equivalent(sql, "FROM (VALUES (0), (5))")


def test_lead_with_argument_order_refuses_ignore_nulls(table_path, client):
    with pytest.raises(duckdb.Error, match=r"UNSUPPORTED.*IGNORE NULLS"):
        client.execute("SELECT lead(mode ORDER BY ts IGNORE NULLS) OVER (ORDER BY i) FROM wh.t")


@pytest.mark.parametrize("sql", ["SELECT i // 2 FROM totals GROUP BY 1", "SELECT DISTINCT i // 2 FROM totals"])
def test_parallel_local_grouping_above_rollup_returns_each_group_once(table_path, client, sql):
    """The grand total is a chunk of one constant row. Whether it exposes the defect depends on the thread schedule."""
    client.execute("""SET threads = 2;
        CREATE TABLE source AS SELECT i, 'k' || i % 300 AS s, i % 40 AS n FROM range(9000) numbers(i);
        CREATE VIEW totals AS SELECT i, s, n FROM source GROUP BY ROLLUP (i, s, n)""")
    for _ in range(30):
        assert client.execute(f"SELECT count(*) + (SELECT min(i) FROM wh.t) FROM ({sql})").fetchall() == [(4501,)]


@pytest.mark.parametrize(
    "template", ["SELECT i, {} FROM t a", "SELECT i FROM t a WHERE {}", "SELECT i FROM t a WHERE NOT {}"]
)
def test_correlated_inequalities_match_unoptimized_plan(assert_equivalent, plain_duckdb, template):
    plain_duckdb.execute("PRAGMA disable_optimizer")
    for equality, inequality, further_predicate in itertools.product(
        ("=", "IS NOT DISTINCT FROM"), ("<>", "IS DISTINCT FROM"), ("", "AND a.i >= b.i")
    ):
        for first, second in itertools.permutations(("d", "mode")):
            condition = f"a.{first} {equality} b.{first} AND a.{second} {inequality} b.{second} {further_predicate}"
            sql = template.format(f"EXISTS (FROM t b WHERE {condition})")
            assert_equivalent(sql, sql)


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
