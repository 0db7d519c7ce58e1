"""`--replace-where` must delete the rows that the same predicate selects, also if it has a lambda function."""

import pytest

from harness.queries import fetch_rows
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


ROWS_SQL = "SELECT i::INTEGER AS id, (i % 3)::INTEGER AS depot, ['a', 'b' || i % 2] AS tags FROM range(100) t(i)"
PREDICATES = [
    "len(list_filter(tags, lambda tag: tag = 'b1')) > 0",
    "len(list_intersect(tags, ['b1'])) > 0",
    "list_transform([1], lambda item: depot)[1] = 2",
    "id = list_transform([1], lambda item: id)[1]",
]


def check_deletion(cluster, predicate):
    table_name = generate_table_name()
    cluster.create_table(table_name, ROWS_SQL, "--partition-by", "id // 10")
    expected_rows = fetch_rows(cluster, f"SELECT id FROM wh.{table_name} WHERE ({predicate}) IS NOT TRUE ORDER BY id")
    cluster.run_command("load", table_name, "--replace-where", predicate)
    assert fetch_rows(cluster, f"SELECT id FROM wh.{table_name} ORDER BY id") == expected_rows


@pytest.mark.parametrize("predicate", PREDICATES)
def test_deletion_matches_selection(cluster, predicate):
    check_deletion(cluster, predicate)


@pytest.mark.parametrize("predicate", ["list_contains(tags, 'b1')", "[depot][1] = 2", "id = [id][1]"])
def test_deletion_matches_selection_control(cluster, predicate):
    check_deletion(cluster, predicate)
