"""Each empty grouping set must yield a row, also if the statement reads no aggregate."""

import pytest

pytestmark = pytest.mark.shares_cluster


SETS = "GROUP BY GROUPING SETS ((), ())"
QUERIES = [
    f"SELECT 1 FROM {{}} {SETS}",
    f"SELECT 1 FROM {{}} {SETS} HAVING true",
    f"SELECT count(*) FROM {{}} {SETS}",
    f"SELECT sum(v) FROM (SELECT 1 AS v FROM {{}} {SETS} HAVING true) LEFT JOIN wh.filled ON true HAVING sum(v) > 1",
    f"SELECT count(*) FROM (SELECT sum(id) FROM {{}} {SETS})",
    "SELECT 1 FROM {} GROUP BY ()",
]


@pytest.fixture(scope="module")
def tables_cluster(small_cluster):
    small_cluster.create_table("filled", "SELECT i AS id FROM range(3) t(i)")
    small_cluster.create_table("unfilled", "SELECT i AS id FROM range(0) t(i)")
    return small_cluster


@pytest.mark.parametrize("table", ["wh.filled", "wh.unfilled", "wh.filled WHERE id > 9"])
@pytest.mark.parametrize("query", QUERIES)
def test_result_equals_duckdb(tables_cluster, query, table):
    sql = query.format(table)
    assert tables_cluster.connect().execute(sql).fetchall() == tables_cluster.connect_oracle().execute(sql).fetchall()
