"""The position and the alias of a select item must denote the same grouping key."""

import pytest

OPEN_BUG = pytest.mark.xfail(reason="alias_and_position_key_is_42", strict=True)
QUERIES = {
    "grouping_sets": "SELECT v % 2 AS x, v % 3 AS z, count(*) FROM wh.numbers GROUP BY GROUPING SETS (({}), (x, z))",
    "derived_column": "SELECT v % 2 AS x, x * 10 AS y, count(*) FROM wh.numbers GROUP BY {}, x",
}


@pytest.fixture(scope="module")
def numbers_cluster(small_cluster):
    small_cluster.create_table("numbers", "SELECT i AS v FROM range(9) t(i)")
    return small_cluster


@pytest.mark.parametrize("key", [pytest.param("1", marks=OPEN_BUG), pytest.param("x", id="control")])
@pytest.mark.parametrize("query_name", QUERIES)
def test_position_equals_alias(numbers_cluster, query_name, key):
    sql = QUERIES[query_name] + " ORDER BY ALL"
    expected_rows = numbers_cluster.connect_oracle().execute(sql.format("x")).fetchall()
    assert numbers_cluster.connect().execute(sql.format(key)).fetchall() == expected_rows
