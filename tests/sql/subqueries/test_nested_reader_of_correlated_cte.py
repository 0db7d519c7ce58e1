"""A nested subquery must read a correlated CTE through a derived table."""

import pytest

pytestmark = pytest.mark.shares_cluster


DEFINITION = "SELECT id * 2 AS doubled, length(name) AS name_length"
READERS = [
    "SELECT doubled FROM (FROM {}) WHERE name_length < id",
    "SELECT doubled FROM (FROM {}) WHERE name[name_length] = '2'",
    "SELECT count(*) FROM (FROM {}) WHERE doubled > id + length(name)",
    "SELECT max(doubled + other.id) FROM (FROM {}), wh.people other WHERE other.name < people.name",
]


@pytest.fixture(scope="module")
def people_cluster(small_cluster):
    small_cluster.create_table("people", "SELECT i % 7 AS id, repeat('n', i % 4) || i % 3 AS name FROM range(30) t(i)")
    return small_cluster


@pytest.mark.parametrize("reader", READERS)
def test_result_equals_inlined_definition(people_cluster, reader):
    definition = DEFINITION.replace("id", "people.id").replace("(name)", "(people.name)")
    sql = "SELECT id, name, ({} SELECT ({})) FROM wh.people ORDER BY ALL"
    expected_rows = people_cluster.connect_oracle().execute(sql.format("", reader.format(f"({definition})"))).fetchall()
    cte_sql = sql.format(f"WITH derived AS ({definition})", reader.format("derived"))
    assert people_cluster.connect().execute(cte_sql).fetchall() == expected_rows


@pytest.mark.xfail(reason="nested_reader_of_correlated_cte_fails", strict=True)
def test_direct_reader_with_fewer_correlated_columns(people_cluster):
    sql = """
        SELECT (WITH derived AS (SELECT id * 2 AS doubled, name AS label)
                SELECT (SELECT doubled FROM derived WHERE length(label) > id))
        FROM wh.people WHERE id = 1 AND name = 'n1'"""
    assert people_cluster.connect().execute(sql).fetchall() == [(2,)]
