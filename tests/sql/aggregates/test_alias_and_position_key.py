"""The position and the alias of a select item must denote the same grouping key."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


QUERIES = {
    "grouping_sets": "SELECT v % 2 AS x, v % 3 AS z, count(*) FROM wh.numbers GROUP BY GROUPING SETS (({}), (x, z))",
    "derived_column": "SELECT v % 2 AS x, x * 10 AS y, count(*) FROM wh.numbers GROUP BY {}, x",
    "literal_equals_position": "SELECT v % 2 AS x, count(*) + 1 FROM wh.numbers GROUP BY x, {} HAVING count(*) > 1",
    "fraction": "SELECT v / 4 AS x, x * 10 AS y FROM wh.numbers GROUP BY {}, X",
    "having": "SELECT v % 2 AS x, count(*) FROM wh.numbers GROUP BY {}, x HAVING x = 1",
    "qualify": "SELECT v % 3 AS x FROM wh.numbers GROUP BY {}, x QUALIFY rank() OVER (ORDER BY x) = 2",
    "grouping_function": "SELECT v % 2 AS x, grouping(x), count(*) FROM wh.numbers GROUP BY CUBE ({}, x)",
    "collation": "SELECT ('k' || v % 2) COLLATE nocase AS x, x || '!' FROM wh.numbers GROUP BY {}, x",
    "subquery_key": "SELECT (SELECT v % 2) AS x, count(*) FROM wh.numbers GROUP BY {}, x HAVING x = 1",
    "two_items": "SELECT v % 2 AS x, v % 3 AS z, x * 10 + z + 2 FROM wh.numbers GROUP BY {}, z, x, 2 - 2, ROLLUP (x)",
    "correlated": "SELECT v, (SELECT sum(y) FROM (SELECT m.v % 3 AS x, x * 10 AS y FROM wh.numbers m WHERE m.v < n.v "
    "GROUP BY {}, x)) FROM wh.numbers n",
    "cte_and_union": "WITH c AS (SELECT v % 2 AS x, x * 10 FROM wh.numbers GROUP BY {0}, x) "
    "FROM c UNION ALL FROM c UNION ALL SELECT v % 3 AS x, x + 1 FROM wh.numbers GROUP BY x, {0}",
}
DERIVED_COLUMN = QUERIES["derived_column"].format(1)
DERIVED_ROWS = [(0, 0, 5), (1, 10, 4)]
UNAFFECTED_QUERIES = [
    "SELECT v % 2 AS x, count(*) FROM wh.numbers GROUP BY 1, x",
    "SELECT v % 2 AS x, v % 3 AS z, count(*) FROM wh.numbers GROUP BY ROLLUP (2, 1, x)",
    "SELECT v % 2 AS v, v * 10 AS y FROM wh.numbers GROUP BY 1, v",
    "SELECT v % 2 AS x, 42, count(*) FROM wh.numbers GROUP BY ALL",
    "SELECT v % 2 AS x, 42, 42 + count(*) FROM wh.numbers GROUP BY CUBE (1, 2)",
    "SELECT v % 2 AS x, 42 AS answer, answer + 1 FROM wh.numbers GROUP BY CUBE (1, answer)",
    "SELECT v, 42::INTEGER, count(*) FROM wh.numbers GROUP BY CUBE (v, 42::INTEGER)",
]


@pytest.fixture(scope="module")
def numbers_cluster(small_cluster):
    small_cluster.create_table("numbers", "SELECT i AS v FROM range(9) t(i)")
    return small_cluster


def check_rows(cluster, sql, definition, connection=None):
    expected = cluster.connect_oracle().execute(f"FROM ({definition}) ORDER BY ALL")
    actual = (connection or cluster.connect()).execute(f"FROM ({sql}) ORDER BY ALL")
    assert [column[1] for column in actual.description] == [column[1] for column in expected.description]
    assert actual.fetchall() == expected.fetchall()


@pytest.mark.parametrize("key", ["1", pytest.param("x", id="control")])
@pytest.mark.parametrize("query_name", QUERIES)
def test_position_equals_alias(numbers_cluster, query_name, key):
    check_rows(numbers_cluster, QUERIES[query_name].format(key), QUERIES[query_name].format("x"))


@pytest.mark.parametrize("sql", UNAFFECTED_QUERIES)
def test_unaffected_query_keeps_result(numbers_cluster, sql):
    check_rows(numbers_cluster, sql, sql)
    check_rows(numbers_cluster, "FROM totals", sql, numbers_cluster.connect().execute(f"CREATE VIEW totals AS {sql}"))


def test_cast_constant_stays_separate_key(numbers_cluster):
    sql = "SELECT v % 2 AS x, 42::INTEGER AS answer, count(*) FROM wh.numbers GROUP BY CUBE (1, 42::INTEGER)"
    check_rows(numbers_cluster, sql, sql)


@pytest.mark.parametrize(
    "script",
    [
        "CREATE TABLE totals AS {}; FROM totals",
        "CREATE TABLE totals (x INT, y INT, row_count INT); INSERT INTO totals {}; FROM totals",
        "COPY ({}) TO '{path}'; FROM '{path}'",
        "PREPARE totals AS {}; EXECUTE totals",
        "PREPARE totals AS SELECT x, y, $1 + row_count FROM ({}) t(x, y, row_count); EXECUTE totals(0)",
    ],
)
def test_statement_kinds(numbers_cluster, tmp_path, script):
    sql = script.format(DERIVED_COLUMN, path=tmp_path / "totals.parquet")
    assert sorted(numbers_cluster.connect().execute(sql).fetchall()) == DERIVED_ROWS


def test_parameters(numbers_cluster):
    sql = "SELECT v % ? AS x, x * ? AS y, count(*) FROM wh.numbers GROUP BY 1, x ORDER BY x"
    assert numbers_cluster.connect().execute(sql, [2, 10]).fetchall() == DERIVED_ROWS


def test_relation(numbers_cluster):
    connection = numbers_cluster.connect()
    assert sorted(connection.sql(DERIVED_COLUMN).fetchall()) == DERIVED_ROWS
    assert connection.sql(DERIVED_COLUMN).filter("y < 100").order("x").fetchall() == DERIVED_ROWS


def test_first_statement_of_shell(numbers_cluster):
    result = numbers_cluster.run_command("sql", "--format", "csv", "-c", DERIVED_COLUMN.replace("wh.", ""))
    assert sorted(result.stdout.splitlines()[1:]) == ["0,0,5", "1,10,4"]


def test_local_view_is_refused(numbers_cluster):
    connection = numbers_cluster.connect().execute(f"CREATE VIEW totals AS {DERIVED_COLUMN}")
    with pytest.raises(duckdb.Error, match=r"UNSUPPORTED.*both its position and its alias"):
        connection.execute("FROM totals")


@pytest.mark.xfail(reason="alias_and_position_key_is_42", strict=True)
def test_local_view(numbers_cluster):
    connection = numbers_cluster.connect().execute(f"CREATE VIEW totals AS {DERIVED_COLUMN}")
    assert connection.execute("FROM totals ORDER BY x").fetchall() == DERIVED_ROWS
