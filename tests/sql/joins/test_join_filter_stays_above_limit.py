"""A join must not change which rows a `LIMIT` or `OFFSET` of its local input keeps (A1, A2, B3)."""

import pytest

from harness.cluster import connect_plain_duckdb

CONFIG = {"memory_limit": "1GB", "max_temp_directory_size": "1GB"}
LANES_SQL = "CREATE TABLE lanes AS SELECT range AS lane, 2 * range AS toll FROM range(5)"
STATEMENTS = {
    "limit": """SELECT count(*) FROM (FROM '{path}' LIMIT 1000) JOIN lanes USING (lane) JOIN wh.shipments USING (id)
                WHERE toll < 3""",
    "offset": """SELECT count(*) FROM wh.shipments WHERE id IN (
                     SELECT id FROM (FROM '{path}' OFFSET 400) JOIN lanes USING (lane) WHERE toll < 3)""",
    "udf": """SELECT count(*) FROM (FROM '{path}' LIMIT 1000)
              JOIN (SELECT identity(id) AS lane FROM wh.shipments ORDER BY id LIMIT 2) USING (lane)""",
    "top_n": """SELECT count(*) FROM wh.shipments WHERE id IN (
                    SELECT id FROM (FROM '{path}' ORDER BY id LIMIT 1000) JOIN lanes USING (lane) WHERE toll < 3)""",
    "distinct_on": """SELECT count(*) FROM wh.shipments WHERE id IN (
                          SELECT id FROM (SELECT DISTINCT ON (id // 5) * FROM '{path}' ORDER BY id // 5, id)
                          JOIN lanes USING (lane) WHERE toll < 3)""",
    "top_n_above_limit": """SELECT sum(id) FROM wh.shipments WHERE id IN (
                                SELECT id FROM (FROM '{path}' WHERE lane < 10 LIMIT 5000) ORDER BY id DESC LIMIT 1)""",
}
# Lanes 0 and 1 have 182 of the first 1,000 rows, and 1,564 of those after the first 400.
EXPECTED_COUNTS = {"limit": 182, "offset": 1564, "udf": 182, "top_n": 182}
EXPECTED_COUNTS |= {"distinct_on": sum(key % 11 < 2 for key in range(0, 9000, 5)), "top_n_above_limit": 5498}
EXECUTION_COUNT = 30  # The result of top_n depends on a race between two pipelines.


@pytest.fixture(scope="module")
def path(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", "SELECT range AS id FROM range(20000)")
    path = tmp_path_factory.mktemp("local") / "plan.parquet"
    with connect_plain_duckdb(threads=1, **CONFIG) as connection:
        connection.execute(
            f"COPY (SELECT range AS id, range % 11 AS lane FROM range(9000)) TO '{path}' (ROW_GROUP_SIZE 2048)"
        )
    return path


@pytest.mark.parametrize("disabled_optimizers", ["", pytest.param("join_filter_pushdown", id="control")])
@pytest.mark.parametrize("name", STATEMENTS)
def test_limit_precedes_join(small_cluster, path, name, disabled_optimizers):
    with small_cluster.connect_client(threads=3, **CONFIG) as connection:
        connection.create_function("identity", lambda value: value, ["BIGINT"], "BIGINT")
        connection.execute(LANES_SQL)
        if disabled_optimizers:
            connection.execute(f"SET disabled_optimizers = '{disabled_optimizers}'")
        sql = STATEMENTS[name].format(path=path)
        counts = {connection.execute(sql).fetchall()[0][0] for _ in range(EXECUTION_COUNT)}
    assert counts == {EXPECTED_COUNTS[name]}
