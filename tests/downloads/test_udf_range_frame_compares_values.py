"""A RANGE frame whose sort key is a Python UDF on a local column contains the same rows as in DuckDB."""

import pytest

SQL = """
    SELECT DISTINCT level, count(*) OVER (ORDER BY {key} RANGE BETWEEN {frame})
    FROM routes JOIN wh.trips USING (route_id) ORDER BY level"""
FOLLOWING = "CURRENT ROW AND 10 FOLLOWING"


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("trips", "SELECT i AS id, i % 10 AS route_id FROM range(100) t(i)")
    return small_cluster


def assert_equal_to_duckdb(cluster, key, frame, result_type="INTEGER"):
    results = []
    for connection in (cluster.connect(), cluster.connect_oracle()):
        connection.execute("CREATE TABLE routes AS SELECT i AS route_id, (i % 5)::INTEGER AS level FROM range(10) t(i)")
        connection.create_function("scale", lambda level: level * 10, ["INTEGER"], result_type)
        results.append(connection.execute(SQL.format(key=key, frame=frame)).fetchall())
    assert results[0] == results[1]


@pytest.mark.parametrize(
    ("frame", "result_type"),
    [(FOLLOWING, "INTEGER"), ("10 PRECEDING AND CURRENT ROW", "INTEGER"), (FOLLOWING, "BIGINT")],
    ids=["wrong_answer", "query_failed", "invalid_plan"],
)
def test_udf_as_sort_key(warehouse, frame, result_type):
    assert_equal_to_duckdb(warehouse, "scale(level)", frame, result_type)


def test_sql_expression_control(warehouse):
    assert_equal_to_duckdb(warehouse, "level * 10", FOLLOWING)


def test_frame_without_offset_control(warehouse):
    assert_equal_to_duckdb(warehouse, "scale(level)", "CURRENT ROW AND UNBOUNDED FOLLOWING")
