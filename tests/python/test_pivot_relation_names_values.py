"""The rows of a PIVOT relation must match its `columns` and `description` (B3, A1, S1)."""

import pytest

from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def fetch_totals(cluster, added_status, get_names):
    table_name = generate_table_name()
    cluster.create_table(table_name, "FROM (VALUES ('late', 10), ('ok', 20)) t(status, kg)")
    with cluster.connect() as connection:
        relation = connection.sql(f"PIVOT wh.{table_name} ON status USING sum(kg)")
        cluster.load_query(table_name, f"SELECT '{added_status}' AS status, 7 AS kg")
        (row,) = relation.fetchall()
        return dict(zip(get_names(relation), row, strict=False))


@pytest.mark.parametrize(
    "get_names",
    [lambda relation: relation.columns, lambda relation: [column[0] for column in relation.description]],
    ids=["columns", "description"],
)
def test_batch_with_new_label(small_cluster, get_names):
    totals = fetch_totals(small_cluster, "damaged", get_names)
    assert totals in ({"late": 10, "ok": 20}, {"damaged": 7, "late": 10, "ok": 20})


def test_batch_with_existing_label_control(small_cluster):
    totals = fetch_totals(small_cluster, "ok", lambda relation: relation.columns)
    assert totals in ({"late": 10, "ok": 20}, {"late": 10, "ok": 27})
