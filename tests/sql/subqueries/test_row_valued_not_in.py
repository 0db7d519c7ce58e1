"""A row differs from another row if one pair of fields differs, even if another field is NULL."""

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


def check_not_in(cluster, excluded_rows):
    excluded = f"(VALUES {excluded_rows}) e(excluded_route, excluded_day)"
    assert_same_rows(
        cluster,
        f"SELECT id FROM wh.shipments WHERE (route, day_number) NOT IN (FROM {excluded})",
        "SELECT id FROM wh.shipments WHERE NOT EXISTS "
        f"(FROM {excluded} WHERE (route = excluded_route AND day_number = excluded_day) IS NOT FALSE)",
    )


def test_not_in_with_one_null_field(cluster):
    check_not_in(cluster, "(0, 0), (1, NULL)")


def test_not_in_control(cluster):
    check_not_in(cluster, "(0, 0), (1, 1)")


FIELDS = ("nullif(route, 2)", "nullif(weight_kg % 4, 1)", "nullif(pallets % 3, 0)::VARCHAR")
SOURCES = {
    "remote": "wh.shipments o WHERE o.id % 7 = 1",
    "local": "(SELECT route, route + 1 AS weight_kg, route * 2 AS pallets, 1 AS day_number FROM plan) o WHERE true",
    "empty": "wh.shipments o WHERE o.id % 7 = 9",
}


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("field_count", [2, 3])
def test_membership_has_three_values(cluster, field_count, source):
    fields = FIELDS[:field_count]
    named_fields = ", ".join(f"{field} AS f{index}" for index, field in enumerate(fields))
    subquery = f"SELECT {named_fields} FROM {SOURCES[source]}"
    equality = " AND ".join(f"{field} = f{index}" for index, field in enumerate(fields))
    assert_same_rows(
        cluster,
        f"SELECT id, ({', '.join(fields)}) IN ({subquery}) FROM wh.shipments s",
        f"SELECT id, CASE WHEN EXISTS (FROM ({subquery}) WHERE {equality}) THEN true "
        f"WHEN NOT EXISTS (FROM ({subquery}) WHERE ({equality}) IS NULL) THEN false END FROM wh.shipments s",
    )


def test_local_rows_against_remote_rows(cluster):
    assert_same_rows(
        cluster,
        "SELECT route FROM plan WHERE (route, 5) NOT IN (SELECT route, NULL::INTEGER FROM wh.shipments "
        "WHERE route = 1) "
        "UNION ALL SELECT -route FROM plan WHERE (route, 5) NOT IN (VALUES (2, NULL))",
        "FROM (VALUES (0), (2), (9), (0), (-1), (-9))",
    )


def test_membership_in_recursive_term(cluster):
    assert_same_rows(
        cluster,
        "WITH RECURSIVE steps(n) AS (SELECT 5 UNION ALL SELECT n - 1 FROM steps WHERE (n, 0) NOT IN "
        "(SELECT route, NULL::INTEGER FROM wh.shipments JOIN steps ON route >= n - 1)) FROM steps",
        "FROM range(2, 6)",
    )


def test_not_in_with_volatile_field(cluster):
    assert_same_rows(
        cluster, "SELECT count(*) FROM wh.shipments WHERE (id, floor(random())) NOT IN (VALUES (1, NULL))", "SELECT 29"
    )


def test_selected_not_in_with_volatile_field(cluster):
    assert_same_rows(
        cluster,
        "SELECT id, (id, floor(random())) NOT IN (SELECT route, NULL::DOUBLE FROM plan) FROM wh.shipments s",
        "SELECT id, if(id IN (0, 1, 2, 9), NULL, true) FROM wh.shipments",
    )
