"""A join of a local table with remote rows that pass a client-only function must not reuse an earlier join filter."""

import pytest

pytestmark = pytest.mark.shares_cluster


PREPARED_QUERIES = {
    "udf_join": "SELECT count(*) FROM plan JOIN (FROM wh.{0} WHERE is_valid(weight_kg)) USING (route_id)",
    "udf_in": "SELECT count(*) FROM plan WHERE route_id IN (SELECT route_id FROM wh.{0} WHERE is_valid(weight_kg))",
    "udf_aggregate": """
        SELECT sum(valid_count) FROM plan
        JOIN (SELECT route_id, count_if(is_valid(weight_kg)) AS valid_count FROM wh.{0}
            GROUP BY ALL) USING (route_id)""",
}
RECURSIVE_SQL = """
    WITH RECURSIVE chain(route_id, depth) AS (
        SELECT 1::BIGINT, 0
        UNION ALL
        SELECT next_route_id, depth + 1
        FROM plan p
        JOIN (
            SELECT r.route_id, depth FROM chain c JOIN wh.routes r ON r.route_id = c.route_id WHERE {predicate}
        ) valid ON p.route_id = valid.route_id
        WHERE depth < 5)
    SELECT route_id FROM chain ORDER BY depth
"""


def prepare_session(connection):
    connection.create_function("is_valid", lambda number: number >= 0, ["BIGINT"], "BOOLEAN")
    connection.execute("CREATE TABLE plan AS SELECT i AS route_id, i + 100 AS next_route_id FROM range(10000) t(i)")
    return connection


def check_prepared_statement(cluster, table_name, sql):
    rows_sql = "SELECT unnest({})::BIGINT AS route_id, 10::BIGINT AS weight_kg"
    cluster.create_table(table_name, rows_sql.format([1, 2]))
    connection = prepare_session(cluster.connect())
    connection.execute(f"PREPARE count_routes AS {sql.format(table_name)}")
    assert connection.execute("EXECUTE count_routes").fetchone() == (2,)
    cluster.create_table(table_name, rows_sql.format([500]))  # Appends to the existing table.
    assert connection.execute(sql.format(table_name)).fetchone() == (3,)
    assert connection.execute("EXECUTE count_routes").fetchone() == (3,)


@pytest.fixture(scope="module")
def routes_cluster(small_cluster):
    small_cluster.create_table("routes", "SELECT i::INTEGER AS route_id, i::INTEGER AS km FROM range(1000) t(i)")
    return small_cluster


def check_recursion(cluster, predicate):
    sql = RECURSIVE_SQL.format(predicate=predicate)
    expected_rows = prepare_session(cluster.connect_oracle()).execute(sql).fetchall()
    assert len(expected_rows) == 6
    assert prepare_session(cluster.connect()).execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("query_name", PREPARED_QUERIES)
def test_prepared_statement_sees_new_commit(small_cluster, query_name):
    check_prepared_statement(small_cluster, query_name, PREPARED_QUERIES[query_name])


def test_recursion_returns_every_level(routes_cluster):
    check_recursion(routes_cluster, "is_valid(km)")


def test_prepared_statement_without_udf_control(small_cluster):
    sql = PREPARED_QUERIES["udf_join"].replace("is_valid(weight_kg)", "weight_kg >= 0")
    check_prepared_statement(small_cluster, "control", sql)


def test_recursion_without_udf_control(routes_cluster):
    check_recursion(routes_cluster, "km >= 0")
