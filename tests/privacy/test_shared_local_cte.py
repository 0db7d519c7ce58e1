"""A CTE that DuckDB inlines into several readers must not fail on, or upload, what those readers exclude."""

import pytest

pytestmark = pytest.mark.shares_cluster


PLAN_SQL = """
    CREATE TABLE plan AS SELECT i AS route_id, 'region ' || i % 5 AS region,
        CASE WHEN i < 90 THEN i::VARCHAR ELSE 'n/a' END AS capacity
    FROM range(100) t(i)"""
CAST_CTE = "routes AS {} (SELECT route_id, capacity::INTEGER AS capacity FROM plan)"
JOIN_CTE = "joined AS NOT MATERIALIZED (FROM plan JOIN wh.shipments USING (route_id))"
REGION_COUNT = "(SELECT count(*) FROM joined WHERE region LIKE '%1')"


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table("shipments", "SELECT i % 13 AS route_id, i % 7 AS return_route_id FROM range(300) t(i)")
    return small_cluster.connect().execute(PLAN_SQL), small_cluster.connect_oracle().execute(PLAN_SQL)


def check_query(connections, query):
    connection, oracle = connections
    expected = oracle.execute(query).fetchall()
    assert connection.execute(query).fetchall() == expected


@pytest.mark.parametrize(("keyword", "limit"), [("NOT MATERIALIZED", ""), ("", "LIMIT 5")])
def test_cast_of_excluded_row(connections, keyword, limit):
    check_query(
        connections,
        f"""WITH {CAST_CTE.format(keyword)} SELECT sum(a.capacity) FROM routes a JOIN wh.shipments s USING (route_id)
            JOIN routes b ON b.route_id = s.return_route_id WHERE a.route_id < 50 {limit}""",
    )


def test_cast_with_one_reader_control(connections):
    check_query(
        connections,
        f"""WITH {CAST_CTE.format("NOT MATERIALIZED")} SELECT sum(a.capacity) FROM routes a
            JOIN wh.shipments USING (route_id) WHERE a.route_id < 50""",
    )


def check_under_keys_only(connections, query):
    connections[0].execute("SET splitplan_upload_policy = 'keys_only'")
    try:
        check_query(connections, query)
    finally:
        connections[0].execute("RESET splitplan_upload_policy")


def test_filter_of_reader_uploads_no_value(connections):
    check_under_keys_only(connections, f"WITH {JOIN_CTE} SELECT {REGION_COUNT}, (SELECT count(*) FROM joined)")


def test_filter_of_one_reader_control(connections):
    check_under_keys_only(connections, f"WITH {JOIN_CTE} SELECT {REGION_COUNT}")
