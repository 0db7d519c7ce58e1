"""A2: a full match of a regular expression on a local column works above a remote operator."""

import pytest

PLAN_SQL = "CREATE TABLE plan AS FROM (VALUES (0, 'north-east'), (1, 'north-é'), (2, 'south'), (3, NULL)) t(id, region)"
QUERIES = {
    "correlated": """SELECT id, (SELECT count(*) FROM (SELECT id AS other_id FROM wh.routes UNION SELECT 9)
                                 WHERE other_id = id AND region SIMILAR TO 'north-.+') FROM plan ORDER BY id""",
    "shared_cte": """WITH regions AS MATERIALIZED (SELECT region FROM plan SEMI JOIN wh.routes USING (id))
                     SELECT region FROM regions WHERE region <= (SELECT max(region) FROM regions WHERE region ~ '.*é')
                     ORDER BY region""",
}


@pytest.fixture(scope="module")
def routes_cluster(small_cluster):
    small_cluster.create_table("routes", "SELECT range::INTEGER AS id FROM range(4)")
    return small_cluster


@pytest.mark.parametrize("query_name", QUERIES)
def test_result_equals_plain_duckdb(routes_cluster, query_name):
    expected_rows = routes_cluster.connect_oracle().execute(PLAN_SQL).execute(QUERIES[query_name]).fetchall()
    assert routes_cluster.connect().execute(PLAN_SQL).execute(QUERIES[query_name]).fetchall() == expected_rows
