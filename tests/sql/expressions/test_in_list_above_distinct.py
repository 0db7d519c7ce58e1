"""An OR of an IN list and a cast above SELECT DISTINCT must not fail with INTERNAL or INVALID_PLAN."""

import pytest

pytestmark = pytest.mark.shares_cluster


QUERY = """
    SELECT count(*) FROM (SELECT DISTINCT id, kind FROM {source}) a JOIN wh.shipments b USING (id)
    WHERE TRY_CAST(a.kind AS TINYINT) = 2 OR a.id IN ({values})"""
ROWS_SQL = "SELECT i::INTEGER AS id, (i % 10)::INTEGER AS kind FROM range(100) source(i)"
SOURCES = ["wh.shipments", "local_rows"]


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table("shipments", ROWS_SQL)
    return three_worker_cluster


def assert_equal_to_duckdb(cluster, source, values):
    expected, actual = (
        connection.execute(f"CREATE TABLE local_rows AS {ROWS_SQL}")
        .execute(QUERY.format(source=source, values=values))
        .fetchall()
        for connection in (cluster.connect_oracle(), cluster.connect())
    )
    assert actual == expected


@pytest.mark.parametrize("source", SOURCES)
def test_list_of_seven_values(warehouse, source):
    assert_equal_to_duckdb(warehouse, source, "0, 1, 2, 5, 17, -2, 100")


@pytest.mark.parametrize("source", SOURCES)
def test_list_of_three_values_control(warehouse, source):
    assert_equal_to_duckdb(warehouse, source, "0, 5, 17")


@pytest.mark.parametrize(
    "subquery",
    [
        "SELECT DISTINCT id, kind FROM wh.shipments",
        "SELECT DISTINCT id, kind FROM wh.shipments ORDER BY kind",
        "SELECT DISTINCT ON (id) id, kind FROM wh.shipments",
        "SELECT id, kind FROM wh.shipments UNION SELECT id, kind FROM wh.shipments",
        "FROM wh.shipments ORDER BY kind",
    ],
)
def test_cast_of_text(warehouse, subquery):
    query = f"""
        SELECT count(*) FROM ({subquery}) a JOIN wh.shipments b USING (id)
        WHERE TRY_CAST(a.kind::VARCHAR AS TINYINT) = 2 OR a.id IN (0, 1, 2, 5, 17, -2, 100)"""
    assert warehouse.connect().execute(query).fetchall() == [(14,)]


@pytest.mark.parametrize(
    "query",
    [
        "FROM wh.shipments b, ({0}) a WHERE a.id = b.id AND ({1})",
        "FROM ({0}) a JOIN wh.shipments b ON a.id = b.id AND ({1})",
        "FROM ({0}) a WHERE ({1}) AND id IN (SELECT id FROM wh.shipments)",
        "FROM ({0}) a WHERE ({1}) AND EXISTS (FROM wh.shipments b WHERE b.id = a.id)",
        "FROM (FROM ({0}) a WHERE {1}) JOIN wh.shipments USING (id)",
        "WITH a AS ({0}) FROM a JOIN wh.shipments b USING (id) WHERE {1}",
        "FROM wh.shipments b, LATERAL ({0} WHERE id = b.id) a WHERE {1}",
    ],
)
def test_other_joins(warehouse, query):
    predicate = "TRY_CAST(a.kind::VARCHAR AS TINYINT) = 2 OR a.id IN (0, 1, 2, 5, 17, -2, 100)"
    rows_sql = query.format("SELECT DISTINCT id, kind FROM wh.shipments", predicate)
    assert warehouse.connect().execute(f"SELECT count(*) FROM ({rows_sql})").fetchall() == [(14,)]
