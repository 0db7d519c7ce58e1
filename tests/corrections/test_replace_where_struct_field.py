"""`--replace-where` must accept the column references that a query accepts."""

import pytest

pytestmark = pytest.mark.shares_cluster


def delete_rows(cluster, table, predicate):
    cluster.create_table(table, "SELECT i AS id, {'city': 'city ' || i % 4} AS address FROM range(100) AS t(i)")
    cluster.run_command("load", table, "--replace-where", predicate)
    assert cluster.connect().execute(f"SELECT count(*) FROM wh.{table}").fetchall() == [(75,)]


@pytest.mark.parametrize(
    ("table", "predicate"), [("by_field", "address.city = 'city 1'"), ("qualified", "qualified.id < 25")]
)
def test_reference_with_dot(small_cluster, table, predicate):
    delete_rows(small_cluster, table, predicate)


def test_reference_with_brackets_control(small_cluster):
    delete_rows(small_cluster, "by_brackets", "address['city'] = 'city 1'")
