"""Under an ICU default_collation, all branches of a fragment must order strings alike."""

import pytest

pytestmark = pytest.mark.shares_cluster


ROWS = "SELECT i AS id, chr((97 + hash(i) % 26)::INTEGER) AS name FROM range({}, {}) r(i)"
ALL_ROWS = "(FROM wh.current_shipments UNION ALL FROM wh.archived_shipments)"
FEW_ROWS = f"(FROM {ALL_ROWS} WHERE id BETWEEN 519900 AND 520100)"
PLANS = "FROM (VALUES (1, 'Aachen'), (2, 'Ulm'), (-1, 'Bonn'), (-2, 'Mainz')) t(id, city)"
QUERIES = {
    "order_by": f"SELECT id FROM {ALL_ROWS} ORDER BY name, id",
    "rank": f"SELECT sum(id * position) FROM (SELECT id, rank() OVER (ORDER BY name) AS position FROM {ALL_ROWS})",
    "first_over_union": f"SELECT first(id ORDER BY name, id), last(id ORDER BY name, id) FROM {FEW_ROWS}",
    "first_over_left_join": (
        "SELECT first(plans.id ORDER BY city), last(plans.id ORDER BY city), count(name) "
        "FROM wh.plans LEFT JOIN wh.current_shipments USING (id)"
    ),
}


@pytest.fixture(scope="module")
def warehouse(cluster):
    cluster.create_table("current_shipments", ROWS.format(0, 520_000))
    cluster.create_table("archived_shipments", ROWS.format(520_000, 560_000))
    cluster.create_table("plans", PLANS)
    return cluster


def assert_equal_results(warehouse, collation, name):
    results = []
    for connection in (warehouse.connect(), warehouse.connect_oracle()):
        connection.execute(f"SET default_collation = '{collation}'")
        results.append(connection.execute(QUERIES[name]).fetchall())
    rows, expected_rows = results
    assert len(rows) == len(expected_rows)
    assert [(row, expected) for row, expected in zip(rows, expected_rows, strict=False) if row != expected][:3] == []


@pytest.mark.parametrize("name", QUERIES)
def test_icu_default_collation(warehouse, name):
    assert_equal_results(warehouse, "de", name)


@pytest.mark.parametrize("name", QUERIES)
def test_idempotent_collation_control(warehouse, name):
    assert_equal_results(warehouse, "nocase", name)
