"""A query that plain DuckDB answers must not fail on a row that DuckDB never evaluates."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


ITEMS_SQL = """
    SELECT i::INTEGER AS id, if(i = 99, {amount}, i)::INTEGER AS amount, if(i = 99, '{code}', i::VARCHAR) AS code,
           if(i = 99, {key}, i)::INTEGER AS key
    FROM range(100) source(i)"""
LOCAL_SQL = """
    CREATE TABLE codes AS SELECT if(i = 500, '{code}', i::VARCHAR) AS text FROM range(1000) source(i);
    CREATE TABLE patterns AS FROM (VALUES (1, 'ab', 'a%'), (1000, 'ab', '{pattern}')) source(id, text, pattern)"""
VALUES = {
    "invalid": {"amount": 2_000_000_000, "code": "x", "key": -(2**31), "pattern": "a!"},
    "valid": {"amount": 200, "code": "200", "key": -200, "pattern": "a!!"},
}
QUERIES = {
    "empty_remote_side": "SELECT count(*) FROM codes JOIN {0} ON text::INTEGER = id WHERE code LIKE '%zz%'",
    "arithmetic_after_udf": "SELECT count(*) FROM {0} WHERE is_small(amount) AND amount * 1000 > 5",
    "join_on_or": "SELECT count(*) FROM {0} a JOIN wh.keys b ON a.id = b.id OR (a.key = b.key AND -a.key = b.id)",
    "arithmetic_beyond_limit": "SELECT id, amount * 1000 FROM {0} ORDER BY id LIMIT 2",
    "cast_beyond_limit": "SELECT id, code::INTEGER FROM {0} ORDER BY id LIMIT 2",
    "like_escape": "SELECT id, text LIKE pattern ESCAPE '!' FROM {0} JOIN patterns USING (id)",
    "count_of_product": "SELECT count(amount * 1000) FROM {0}",
    "cast_beyond_computed_key": "SELECT id * 2 AS k, code::INTEGER FROM {0} WHERE id > 5 ORDER BY k LIMIT 3 OFFSET 2",
    "cast_in_subquery": "SELECT n + 1 FROM (SELECT id, code::INTEGER AS n FROM {0}) ORDER BY id LIMIT 2",
    "repeated_cast": "SELECT code::INTEGER, code::INTEGER + 1 FROM {0} ORDER BY -id DESC LIMIT 2",
    "cast_below_join": "FROM (SELECT id, code::INTEGER FROM {0} ORDER BY id LIMIT 1) JOIN wh.keys USING (id)",
}
OPEN_QUERY_NAMES = ("empty_remote_side", "arithmetic_after_udf", "join_on_or", "count_of_product")
OPEN_MARK = pytest.mark.xfail(reason="error_on_dropped_row", strict=True)


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    for table_name, values in VALUES.items():
        three_worker_cluster.create_table(table_name, ITEMS_SQL.format(**values))
    three_worker_cluster.create_table(
        "keys", "SELECT i::INTEGER AS id, (i % 50)::INTEGER AS key FROM range(1000) source(i)"
    )
    return three_worker_cluster


def assert_equal_to_duckdb(cluster, table_name, query_name):
    results = []
    for connection in (cluster.connect_oracle(), cluster.connect()):
        connection.create_function("is_small", lambda amount: amount < 100, ["INTEGER"], "BOOLEAN")
        connection.execute(LOCAL_SQL.format(**VALUES[table_name]))
        results.append(connection.execute(QUERIES[query_name].format(f"wh.{table_name}")).fetchall())
    assert results[1] == results[0]


@pytest.mark.parametrize(
    "query_name", [pytest.param(name, marks=OPEN_MARK) if name in OPEN_QUERY_NAMES else name for name in QUERIES]
)
def test_dropped_row_raises_no_error(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, "invalid", query_name)


@pytest.mark.parametrize("query_name", QUERIES)
def test_valid_rows_control(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, "valid", query_name)


def test_cast_within_limit_fails(warehouse):
    with pytest.raises(duckdb.Error, match="Could not convert"):
        warehouse.connect().execute("SELECT id, code::INTEGER FROM wh.invalid ORDER BY id DESC LIMIT 2").fetchall()


def delete_with_guard(cluster, table_name, first_code):
    rows_sql = f"SELECT i AS id, [{first_code}, 65, 66][1 + i % 3] AS code FROM range(3000) source(i)"
    cluster.create_table(table_name, rows_sql)
    predicate = "code > 0 AND chr(code) = 'B'"
    for connection in (cluster.connect_oracle(), cluster.connect()):
        assert connection.execute(f"SELECT count(*) FROM wh.{table_name} WHERE {predicate}").fetchall() == [(1000,)]
    cluster.run_command("load", table_name, "--replace-where", predicate)
    return cluster.connect().execute(f"SELECT count(*) FROM wh.{table_name}").fetchone()[0]


def test_replace_where_respects_guard(three_worker_cluster):
    assert delete_with_guard(three_worker_cluster, "negative_codes", -1) == 2000


def test_replace_where_control(three_worker_cluster):
    assert delete_with_guard(three_worker_cluster, "positive_codes", 64) == 2000


def test_replace_where_keeps_guard_over_many_chunks(three_worker_cluster):
    """DuckDB swaps the operands of a conjunction after some chunks, unless it knows that one can fail."""
    three_worker_cluster.create_table("many_codes", "SELECT [-1, 65, 66][1 + i % 3] AS code FROM range(600000) r(i)")
    three_worker_cluster.run_command("load", "many_codes", "--replace-where", "code > 0 AND chr(code) = 'B'")
    assert three_worker_cluster.connect().execute("SELECT count(*) FROM wh.many_codes").fetchall() == [(400000,)]


def test_overflow_that_the_udf_accepts_fails(warehouse):
    connection = warehouse.connect().create_function("is_large", lambda amount: amount > 50, ["INTEGER"], "BOOLEAN")
    with pytest.raises(duckdb.Error, match="Overflow"):
        connection.execute("SELECT count(*) FROM wh.invalid WHERE is_large(amount) AND amount * 1000 > 5").fetchall()
