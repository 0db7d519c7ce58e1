"""A rank filter or a partial aggregate above a remote `LIMIT` must receive and emit all of its rows (A1, B3)."""

import pytest

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
LATEST_SQL = "FROM wh.shipments ORDER BY id DESC LIMIT {row_count}"
STATEMENTS = {
    "distinct_on": "SELECT count(*) FROM (SELECT DISTINCT ON (lane) * FROM ({latest}) ORDER BY lane, id)",
    "qualify": "SELECT count(*) FROM (FROM ({latest}) QUALIFY row_number() OVER (PARTITION BY lane ORDER BY id) = 1)",
    "grouped_union": """SELECT sum(n) - {row_count} FROM (
        SELECT id::VARCHAR, count(*) AS n FROM (({latest}) UNION ALL FROM wh.shipments) GROUP BY 1)""",
}
TABLE_ROW_COUNT = 600000
EXPECTED_VALUES = {"distinct_on": 9, "qualify": 9, "grouped_union": TABLE_ROW_COUNT}


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", f"SELECT range AS id, range % 9 AS lane FROM range({TABLE_ROW_COUNT})")


# DuckDB plans a top-n for row_count=5000, and a sort with a limit for row_count=10000.
@pytest.mark.parametrize("row_count", [10000, pytest.param(5000, id="control")])
@pytest.mark.parametrize("name", STATEMENTS)
def test_operator_above_limit_emits_its_rows(small_cluster, name, row_count):
    sql = STATEMENTS[name].format(latest=LATEST_SQL.format(row_count=row_count), row_count=row_count)
    with small_cluster.connect_client(**CONFIG) as connection:
        assert connection.execute(sql).fetchall() == [(EXPECTED_VALUES[name],)]
