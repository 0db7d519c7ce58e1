"""A join or filter above a `LIMIT` of groups or joined rows must keep its rows on both sites (A2, B3)."""

import pytest

from harness.cluster import connect_plain_duckdb

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
# Every row has one match and passes the filter, so the count is independent of the rows that LIMIT chooses.
STATEMENTS = {
    "remote_join": "SELECT count(*) FROM (SELECT DISTINCT * FROM wh.shipments LIMIT {0}) JOIN lanes USING (lane)",
    "remote_filter": """SELECT count(*) FROM (SELECT id, count(*) AS n FROM wh.shipments GROUP BY id LIMIT {0})
                        WHERE n = 1""",
    "local_groups": """SELECT count(*) FROM (SELECT DISTINCT * FROM '{path}' LIMIT {0})
                       JOIN lanes USING (lane) JOIN wh.shipments USING (id) WHERE toll >= 0""",
    "local_join": """SELECT count(*) FROM wh.shipments WHERE id IN (
                         SELECT id FROM (FROM '{path}' JOIN lanes USING (lane) LIMIT {0}) WHERE id + toll >= 0)""",
}


@pytest.fixture(scope="module")
def path(small_cluster, tmp_path_factory):
    rows_sql = "SELECT range AS id, range % 5 AS lane FROM range(9000)"
    small_cluster.create_table("shipments", rows_sql)
    path = tmp_path_factory.mktemp("local") / "plan.parquet"
    with connect_plain_duckdb(**CONFIG) as connection:
        connection.execute(f"COPY ({rows_sql}) TO '{path}'")
    return path


# DuckDB caches an operator's output chunk if it has fewer than 64 rows.
@pytest.mark.parametrize("row_count", [10, pytest.param(100, id="control")])
@pytest.mark.parametrize("name", STATEMENTS)
def test_operator_above_limit_keeps_small_chunk(small_cluster, path, name, row_count):
    with small_cluster.connect_client(**CONFIG) as connection:
        connection.execute("CREATE TABLE lanes AS SELECT range AS lane, 2 * range AS toll FROM range(5)")
        assert connection.execute(STATEMENTS[name].format(row_count, path=path)).fetchall() == [(row_count,)]
