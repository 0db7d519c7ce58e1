"""A UDF on the output of an aggregate or DISTINCT must not download the table that is joined to it (B1, B5, W2)."""

import pytest

ZONES = "SELECT route_id, get_zone(route_id) AS zone FROM (SELECT DISTINCT route_id FROM wh.shipments)"
ROUTES = "SELECT route_id FROM wh.shipments GROUP BY route_id HAVING get_zone(route_id) < 1"
ZONE_TOTALS = "SELECT zone, sum(charge), max(note) FROM wh.shipments JOIN zones USING (route_id) GROUP BY zone"


def test_join_to_mapped_distinct_keys(check_statement):
    check_statement(f"WITH zones AS ({ZONES}) {ZONE_TOTALS}")


def test_join_to_groups_that_a_udf_selects(check_statement):
    check_statement(f"SELECT id, note FROM wh.shipments JOIN ({ROUTES}) USING (route_id)")


def test_mapping_from_a_local_table_control(check_statement):
    check_statement(f"WITH zones AS ({ZONES.replace('wh.shipments', 'plan')}) {ZONE_TOTALS}")


def test_in_subquery_control(check_statement):
    check_statement(f"SELECT id, note FROM wh.shipments WHERE route_id IN ({ROUTES})")


@pytest.mark.parametrize(
    "sql",
    [
        ZONE_TOTALS.replace("JOIN", "LEFT JOIN"),
        ZONE_TOTALS.replace("GROUP BY zone", "JOIN plan USING (route_id) GROUP BY zone, region"),
    ],
    ids=["left_join", "second_join"],
)
def test_other_joins_to_mapped_distinct_keys(check_statement, sql):
    check_statement(f"WITH zones AS ({ZONES}) {sql}")


def test_join_to_many_groups(check_statement):
    check_statement("""
        WITH zones AS (SELECT id, get_zone(max(charge)) AS zone FROM wh.shipments GROUP BY id)
        SELECT zone, max(note) FROM wh.shipments JOIN zones USING (id) WHERE charge < 100 GROUP BY zone
    """)


@pytest.mark.xfail(reason="udf_on_groups_moves_above_join", strict=True)
def test_udf_on_groups_beside_udf_on_raw_rows(check_statement):
    rows = "SELECT id, route_id, clean(note) AS note FROM wh.shipments"
    check_statement(f"SELECT id, note FROM ({rows}) JOIN ({ROUTES}) USING (route_id)")
