"""keys_only accepts an expression over a local column that the cluster receives as a join key anyway."""

import pytest

pytestmark = pytest.mark.shares_cluster


SETUP_SQL = "CREATE TABLE routes AS SELECT i AS route_id FROM range(10) t(i)"
JOIN = "FROM routes p JOIN wh.trips s USING (route_id)"
QUERIES = {
    "window": f"SELECT id, sum({{}}) OVER (ORDER BY id) {JOIN}",
    "subquery": f"SELECT id, (SELECT count(*) FROM wh.trips t WHERE t.weight < {{}}) {JOIN}",
    "join": f"SELECT s.id, t.id {JOIN} JOIN wh.trips t ON t.route_id = s.route_id AND t.id < {{}}",
    "unnest": f"SELECT id, unnest([{{}}, id]) {JOIN}",
}


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("trips", "SELECT i AS id, i % 10 AS route_id, i % 5 AS weight FROM range(100) t(i)")
    return small_cluster


def assert_equal_to_duckdb(cluster, sql):
    connection = cluster.connect().execute(SETUP_SQL).execute("SET splitplan_upload_policy = 'keys_only'")
    expected = cluster.connect_oracle().execute(SETUP_SQL).execute(sql).fetchall()
    assert sorted(connection.execute(sql).fetchall()) == sorted(expected)


@pytest.mark.parametrize("query_name", QUERIES)
def test_expression_over_join_key(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, QUERIES[query_name].format("greatest(p.route_id, 3)"))


@pytest.mark.parametrize("query_name", QUERIES)
def test_bare_join_key_control(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, QUERIES[query_name].format("p.route_id"))
