"""A UDF in a CTE with two readers must not download the rows that a join drops (B1, B5, W3)."""

import pytest

DEFINITION = "(SELECT id, route_id, charge, clean(note) AS note FROM wh.shipments)"
BODIES = {
    "maximum": "SELECT id, note FROM s WHERE charge = (SELECT max(charge) FROM s)",
    "latest_per_route": (
        "SELECT id, note FROM s JOIN (SELECT route_id, max(id) AS id FROM s GROUP BY 1) USING (route_id, id)"
    ),
    "near_maximum": "SELECT id, note FROM s WHERE charge > (SELECT max(charge) - 5 FROM s)",
}


@pytest.mark.parametrize("name", BODIES)
def test_shared_cte_downloads_only_the_result(check_statement, name):
    check_statement(f"WITH s AS {DEFINITION} {BODIES[name]}")


@pytest.mark.parametrize("name", BODIES)
def test_inlined_cte_control(check_statement, name):
    check_statement(f"WITH s AS NOT MATERIALIZED {DEFINITION} {BODIES[name]}")


def test_row_count_of_cte_whose_first_column_is_a_call(check_statement):
    check_statement("""
        WITH s AS (SELECT clean(note) AS note, id FROM wh.shipments)
        SELECT id, note FROM s WHERE id + 1 = (SELECT count(*) FROM s)
    """)
