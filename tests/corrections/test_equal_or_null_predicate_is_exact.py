"""`a = b OR (a IS NULL AND b IS NULL)` is NULL if exactly one operand is NULL, also below NOT."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


ROWS_SQL = "FROM (VALUES (1, 5, 5), (2, NULL, 5), (3, 5, NULL), (4, NULL, NULL), (5, 5, 6)) t(id, booked_kg, billed_kg)"
PREDICATE = "NOT (booked_kg = billed_kg OR (booked_kg IS NULL AND billed_kg IS NULL))"
EQUIVALENT_PREDICATE = "booked_kg <> billed_kg AND (booked_kg IS NOT NULL OR billed_kg IS NOT NULL)"


def check_query(cluster, predicate):
    table_name = generate_table_name()
    cluster.create_table(table_name, ROWS_SQL)
    assert fetch_rows_in_utc(cluster, f"SELECT id FROM wh.{table_name} WHERE {predicate} ORDER BY id") == [(5,)]


def check_deletion(cluster, predicate):
    table_name = generate_table_name()
    cluster.create_table(table_name, ROWS_SQL)
    cluster.run_command("load", table_name, "--replace-where", predicate)
    assert fetch_rows_in_utc(cluster, f"SELECT id FROM wh.{table_name} ORDER BY id") == [(1,), (2,), (3,), (4,)]


def test_query_excludes_null_predicate(cluster):
    check_query(cluster, PREDICATE)


def test_replace_where_keeps_rows_with_null_predicate(cluster):
    check_deletion(cluster, PREDICATE)


def test_equal_or_null_control(cluster):
    check_query(cluster, EQUIVALENT_PREDICATE)
    check_deletion(cluster, EQUIVALENT_PREDICATE)
