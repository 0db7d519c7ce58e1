"""A subquery with a CTE must match each local outer row separately, also if it is correlated by a LIST column."""

import pytest

pytestmark = pytest.mark.shares_cluster


PLANS_SQL = "CREATE TABLE plans AS FROM (VALUES ('north', [0, 1]), ('south', [2]), ('none', [99])) t(name, route_ids)"
CTE_SUBQUERY = """
    WITH heavy AS (FROM wh.shipments WHERE weight_kg >= 100)
    SELECT weight_kg FROM heavy WHERE list_contains(p.route_ids, route_id)"""
DERIVED_TABLE_SUBQUERY = """
    SELECT weight_kg FROM (FROM wh.shipments WHERE weight_kg >= 100) WHERE list_contains(p.route_ids, route_id)"""
QUERIES = {
    "lateral": "SELECT name, count(*), sum(weight_kg) FROM plans p, LATERAL ({}) GROUP BY name ORDER BY name",
    "exists": "SELECT name FROM plans p WHERE EXISTS ({}) ORDER BY name",
    "not_exists": "SELECT name FROM plans p WHERE NOT EXISTS ({}) ORDER BY name",
}


@pytest.fixture(scope="module")
def shipments_cluster(small_cluster):
    small_cluster.create_table("shipments", "SELECT (i % 4)::INTEGER AS route_id, i AS weight_kg FROM range(200) t(i)")
    return small_cluster


def check_query(cluster, sql):
    expected_rows = cluster.connect_oracle().execute(PLANS_SQL).execute(sql).fetchall()
    assert cluster.connect().execute(PLANS_SQL).execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("query_name", QUERIES)
def test_subquery_with_cte_matches_each_row(shipments_cluster, query_name):
    check_query(shipments_cluster, QUERIES[query_name].format(CTE_SUBQUERY))


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT name, (SELECT max(weight_kg) FROM ({CTE_SUBQUERY})) FROM plans p ORDER BY name",
        f"SELECT name, ({CTE_SUBQUERY} ORDER BY 1 LIMIT 1) FROM plans p ORDER BY name",
        f"SELECT name, 102 IN ({CTE_SUBQUERY}) FROM plans p ORDER BY name",
        f"SELECT name FROM plans p WHERE EXISTS ({CTE_SUBQUERY}) AND 100 IN ({CTE_SUBQUERY}) ORDER BY name",
        QUERIES["lateral"].format(
            """WITH a AS (FROM wh.shipments), b AS MATERIALIZED (FROM a WHERE weight_kg > 9), c AS (FROM b)
               SELECT weight_kg FROM c WHERE list_contains(p.route_ids, route_id)"""
        ),
    ],
    ids=["aggregate", "scalar", "mark", "two_subqueries", "three_ctes"],
)
def test_other_subqueries_with_cte(shipments_cluster, sql):
    check_query(shipments_cluster, sql)


@pytest.mark.parametrize("query_name", QUERIES)
def test_subquery_with_derived_table_control(shipments_cluster, query_name):
    check_query(shipments_cluster, QUERIES[query_name].format(DERIVED_TABLE_SUBQUERY))
