"""A predicate above a lateral function must not make keys_only refuse a statement that needs only ids."""

import pytest

pytestmark = pytest.mark.shares_cluster


SETUP_SQL = """
    SET splitplan_upload_policy = 'keys_only';
    CREATE TABLE routes AS SELECT i AS route_id, 'memo ' || i % 3 AS memo, i % 4 AS quota FROM range(10) t(i)"""
SQL = """
    SELECT trips.id, e.key, memo FROM routes JOIN wh.trips USING (route_id), json_each(document) e
    WHERE {} ORDER BY ALL"""


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table(
        "trips", """SELECT i AS id, i % 10 AS route_id, i % 5 AS weight, '{"a":1}' AS document FROM range(100) t(i)"""
    )
    return small_cluster


def assert_equal_to_duckdb(cluster, predicate):
    sql = SQL.format(predicate)
    expected = cluster.connect_oracle().execute(SETUP_SQL.split(";")[1]).execute(sql).fetchall()
    assert cluster.connect().execute(SETUP_SQL).execute(sql).fetchall() == expected


@pytest.mark.parametrize("predicate", ["memo = 'memo 1'", "memo LIKE '%1'", "quota * 2 > 1", "quota > weight"])
def test_predicate_on_local_column(warehouse, predicate):
    assert_equal_to_duckdb(warehouse, predicate)


def test_predicate_on_remote_column_control(warehouse):
    assert_equal_to_duckdb(warehouse, "weight > 2")


def test_join_on_expression_over_local_column(warehouse):
    sql = """
        SELECT id, key FROM (SELECT trips.id, e.key, quota + weight AS total
                             FROM routes JOIN wh.trips USING (route_id), json_each(document) e)
        JOIN routes ON total = route_id ORDER BY ALL"""
    expected = warehouse.connect_oracle().execute(SETUP_SQL.split(";")[1]).execute(sql).fetchall()
    assert warehouse.connect().execute(SETUP_SQL).execute(sql).fetchall() == expected
