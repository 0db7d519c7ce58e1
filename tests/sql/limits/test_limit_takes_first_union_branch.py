"""A `LIMIT` above `A UNION ALL (B UNION ALL C)` must keep the first rows, also below a join (docs/sql.md)."""

import pytest

from harness.cluster import connect_plain_duckdb

CONFIG = {"memory_limit": "1GB", "max_temp_directory_size": "1GB"}
UNIONS = {
    "nested": "FROM '{first}' UNION ALL (FROM '{later}' UNION ALL FROM '{later}')",
    "control": "FROM '{first}' UNION ALL FROM '{later}' UNION ALL FROM '{later}'",
}
SQL = """SELECT max(p.id) FROM ({union} LIMIT 1000) p LEFT JOIN lanes USING (lane)
         JOIN wh.shipments s ON s.toll = coalesce(lanes.toll, 0)"""
EXECUTION_COUNT = 200  # The result depends on a race between the pipelines of the branches.


@pytest.fixture(scope="module")
def paths(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", "SELECT range AS toll FROM range(40)")
    paths = {name: tmp_path_factory.mktemp("local") / f"{name}.parquet" for name in ("first", "later")}
    with connect_plain_duckdb(threads=1, **CONFIG) as connection:
        for name, ids in (("first", "range(9000)"), ("later", "range(20000, 23000)")):
            connection.execute(f"COPY (SELECT range AS id, range % 11 AS lane FROM {ids}) TO '{paths[name]}'")
    return paths


@pytest.mark.parametrize("name", UNIONS)
def test_limit_keeps_first_rows(small_cluster, paths, name):
    sql = SQL.format(union=UNIONS[name].format(**paths))
    with small_cluster.connect_client(threads=3, **CONFIG) as connection:
        connection.execute("CREATE TABLE lanes AS SELECT range AS lane, 2 * range AS toll FROM range(11)")
        max_ids = [connection.execute(sql).fetchall()[0][0] for _ in range(EXECUTION_COUNT)]
    assert set(max_ids) == {999}, f"wrong_count={EXECUTION_COUNT - max_ids.count(999)}"
