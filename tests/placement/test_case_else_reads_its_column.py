"""A searched CASE must not replace its ELSE or a later WHEN operand by its first WHEN operand (A1)."""

import pytest
from duckdb import CaseExpression, ColumnExpression, ConstantExpression

SETUP = [
    "SET memory_limit = '3GB'",
    "SET max_temp_directory_size = '1GB'",
    "CREATE TABLE plans AS SELECT range AS id, range + 10 AS low, range + 20 AS high FROM range(3)",
    "CREATE TABLE north AS SELECT 1 AS depot",
    "CREATE TABLE south AS SELECT 2 AS depot",
]
# Each sample is the whole input, so every result is deterministic.
SAMPLE = "USING SAMPLE 100 ROWS"
PLANS = "(FROM plans {0})"
SCRIPTS = {
    "method_call": [f"SELECT CASE WHEN low.abs() = 10 THEN 0 ELSE high.abs() END FROM wh.ids JOIN {PLANS} USING (id)"],
    "full_join_using": [
        "SELECT CASE WHEN low = 10 THEN 0 ELSE high END "
        f"FROM (SELECT id AS low, id AS high FROM wh.ids) FULL JOIN {PLANS} USING (low, high)"
    ],
    "two_views": [
        "CREATE VIEW north_sample AS SELECT depot FROM north {0}",
        "CREATE VIEW south_sample AS SELECT depot FROM south {0}",
        "SELECT CASE WHEN (FROM north_sample) = id THEN 0 ELSE (FROM south_sample) END FROM wh.ids",
    ],
    "one_macro": [
        "CREATE MACRO pick_depot(name) AS (SELECT depot FROM query_table(name) {0})",
        "SELECT CASE WHEN pick_depot('north') = id THEN 0 ELSE pick_depot('south') END FROM wh.ids",
    ],
}


@pytest.fixture(scope="module", autouse=True)
def create_ids(small_cluster):
    small_cluster.create_table("ids", "SELECT range AS id FROM range(3)")


def compare_with_duckdb(cluster, fetch_rows):
    results = []
    for connection in (cluster.connect(), cluster.connect_oracle()):
        for statement in SETUP:
            connection.execute(statement)
        results.append(sorted(fetch_rows(connection)))
    assert results[0] == results[1]


@pytest.mark.parametrize("sample", [SAMPLE, ""], ids=["sample", "control"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_sql(small_cluster, name, sample):
    def fetch_rows(connection):
        return [connection.execute(statement.format(sample)).fetchall() for statement in SCRIPTS[name]][-1]

    compare_with_duckdb(small_cluster, fetch_rows)


@pytest.mark.parametrize(
    "plans", [f"FROM plans {SAMPLE}", "SELECT *, uuid() FROM plans", "FROM plans"], ids=["sample", "uuid", "control"]
)
def test_expression_api(small_cluster, plans):
    is_lowest = ColumnExpression("low") == ConstantExpression(10)
    value = CaseExpression(is_lowest, ConstantExpression(0)).otherwise(ColumnExpression("high"))
    compare_with_duckdb(
        small_cluster,
        lambda connection: connection.sql("FROM wh.ids").join(connection.sql(plans), "id").select(value).fetchall(),
    )
