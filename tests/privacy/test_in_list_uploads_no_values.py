"""A predicate beside a UDF's long IN list must not upload the values of rows that are on the client (PA1, A2)."""

import pytest

pytestmark = pytest.mark.shares_cluster


LONG_LIST = "('a', 'b', 'c', 'd', 'e')"
TWO_WAREHOUSES = (
    "SELECT id, region FROM wh.parcels JOIN other.routes USING (route_id) "
    f"WHERE to_upper(region || note) NOT IN {LONG_LIST} AND {{}} ORDER BY id"
)
FILTERED_SUBQUERY = (
    "SELECT id FROM (FROM wh.parcels WHERE to_upper(note) IN ('N1', 'N2', 'N3', 'N5', 'N7')) "
    f"JOIN wh.routes USING (route_id) WHERE to_upper(region || note) NOT IN {LONG_LIST} AND {{}} ORDER BY id"
)
QUERIES = {
    "two_warehouses": TWO_WAREHOUSES.format("region || id <> 'a'"),
    "two_warehouses_control": TWO_WAREHOUSES.format("true"),
    "filtered_subquery": FILTERED_SUBQUERY.format("charge + fee > 5"),
    "filtered_subquery_control": FILTERED_SUBQUERY.format("true"),
}


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    small_cluster.create_table(
        "parcels", "SELECT i AS id, i % 40 AS route_id, i % 13 AS charge, 'n' || i % 9 AS note FROM range(1500) t(i)"
    )
    small_cluster.create_table(
        "routes", "SELECT i AS route_id, 'z' || i % 4 AS region, i % 7 AS fee FROM range(35) t(i)"
    )
    return small_cluster


def fetch_rows(connection, sql):
    return (
        connection.create_function("to_upper", lambda text: text.upper(), ["VARCHAR"], "VARCHAR")
        .execute(sql)
        .fetchall()
    )


@pytest.mark.parametrize("name", QUERIES)
def test_query_runs_under_keys_only(parcels_cluster, name):
    expected_rows = fetch_rows(parcels_cluster.connect_oracle(), QUERIES[name].replace("other.", "wh."))
    connection = parcels_cluster.connect().execute(f"ATTACH 'splitplan:{parcels_cluster.endpoint}' AS other")
    connection.execute("SET splitplan_upload_policy = 'keys_only'")
    assert fetch_rows(connection, QUERIES[name]) == expected_rows
