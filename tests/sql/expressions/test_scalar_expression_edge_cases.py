"""Scalar expressions on remote rows must have their mathematically correct values."""

import duckdb
import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "negated_minimum": (
        "SELECT count(*) FROM wh.shipments WHERE weight_kg * -1 > -2147483648",
        "SELECT 30",
    ),
    "tiny_decimal_text": (
        "SELECT id, if(is_late, '7.5e-9', '0')::DECIMAL(12,2) FROM wh.shipments s",
        "SELECT id, 0 FROM wh.shipments s",
    ),
    "tiny_integer_text": (
        "SELECT id, if(is_late, '7.5e-9', '0')::INTEGER FROM wh.shipments s",
        "SELECT id, 0 FROM wh.shipments s",
    ),
    "date_part_from_column": (
        "SELECT id, date_part(if(is_late, 'epoch', 'year'), TIMESTAMPTZ '1970-01-01 00:01:00+00') FROM wh.shipments",
        "SELECT id, if(is_late, 60, 1970) FROM wh.shipments",
    ),
    "percent_as_escape": (
        "SELECT id FROM wh.shipments WHERE id::VARCHAR LIKE '2%%' ESCAPE '%'",
        "SELECT 1 WHERE false",
    ),
    "negated_bigint_minimum": (
        "SELECT count(*) FROM wh.shipments WHERE -1 * id::BIGINT <> (-9223372036854775808)::BIGINT",
        "SELECT 30",
    ),
    "constant_tiny_text": (
        "SELECT id + '7.5e-9'::INTEGER, '7.5e-3'::DECIMAL(12,2), '7.5e-4'::DECIMAL(12,2), "
        "'7.5e-1'::INTEGER, '7.5e-2'::INTEGER FROM wh.shipments",
        "SELECT id, 0.01, 0, 1, 0 FROM wh.shipments",
    ),
    "percent_as_escape_matches": (
        "SELECT id FROM wh.shipments WHERE id::VARCHAR || '\\%_' ILIKE '_\\%%%_' ESCAPE '%'",
        "FROM range(10)",
    ),
}
CONTROLS = {
    "negation": (
        "SELECT count(*) FROM wh.shipments WHERE weight_kg * -1 > -2147483647",
        "SELECT 30",
    ),
    "positional_text": (
        "SELECT id, if(is_late, '0.0000000075', '0')::DECIMAL(12,2) FROM wh.shipments s",
        "SELECT id, 0 FROM wh.shipments s",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_scalar_expression_edge_cases(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_scalar_expression_edge_cases_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])


def test_date_part_from_column_refuses_to_drop_a_fraction(cluster):
    sql = "SELECT date_part(if(is_late, 'epoch', 'year'), TIMESTAMPTZ '1970-01-01 00:01:00.5+00') FROM wh.shipments"
    with pytest.raises(duckdb.Error, match=r"call epoch\(\) instead"):
        assert_same_rows(cluster, sql, "SELECT 1")


def test_percent_as_escape_from_column(cluster):
    assert_same_rows(
        cluster,
        "SELECT id FROM wh.shipments WHERE id::VARCHAR LIKE '2%%' ESCAPE if(id >= 0, '%', '!')",
        "SELECT 1 WHERE false",
    )


def test_escape_differs_between_rows(cluster):
    assert_same_rows(
        cluster,
        "SELECT id FROM wh.shipments WHERE id::VARCHAR LIKE '2%%' ESCAPE if(is_late, '%', '!')",
        "SELECT id FROM wh.shipments WHERE id::VARCHAR LIKE '2%' AND NOT is_late",
    )
