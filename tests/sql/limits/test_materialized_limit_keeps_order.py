"""A filter above `ORDER BY ... LIMIT` must pass its rows on in the requested order (A1, B3)."""

import pytest

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
# The filter keeps under 64 rows of each early chunk, and every row of the later chunks.
ROWS_SQL = "FROM (SELECT {key} AS id, lane FROM wh.shipments ORDER BY 1 {limit}) WHERE id % 1000 = 7 OR id >= 15000"
STATEMENTS = {
    "list": "SELECT list(id)[:3] FROM ({rows})",
    "in_list": "FROM ({rows}) WHERE lane::VARCHAR IN ('0', '1', '2', '3', '4', '5', '7')",
    "grouped_first": "SELECT lane, first(id), last(id) FROM ({rows}) GROUP BY lane ORDER BY lane",
    "distinct_on": "FROM (SELECT DISTINCT ON (lane) * FROM ({rows})) ORDER BY lane",
}


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", "SELECT range AS id, range % 9 AS lane FROM range(30000)")


@pytest.mark.parametrize("limit", [pytest.param("LIMIT 20000", id="limit"), pytest.param("", id="control")])
@pytest.mark.parametrize("key", [pytest.param("id", id="worker"), pytest.param("identity(id)", id="client")])
@pytest.mark.parametrize("name", STATEMENTS)
def test_filter_keeps_order_of_limit(small_cluster, name, key, limit):
    sql = STATEMENTS[name].format(rows=ROWS_SQL.format(key=key, limit=limit))
    with small_cluster.connect_client(**CONFIG) as connection, small_cluster.connect_oracle() as oracle:
        for session in (connection, oracle):
            session.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")
        assert connection.execute(sql).fetchall() == oracle.execute(sql).fetchall()
