"""A correlated aggregate of no rows must equal the uncorrelated aggregate of no rows."""

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "approx_count_distinct": (
        "SELECT route, (SELECT approx_count_distinct(is_late) FROM wh.shipments s WHERE s.route = p.route) FROM plan p",
        "SELECT route, (SELECT count(DISTINCT is_late) FROM wh.shipments s WHERE s.route = p.route) FROM plan p",
    ),
    "regr_count": (
        "SELECT route, (SELECT regr_count(id, weight_kg) FROM wh.shipments s WHERE s.route = p.route) FROM plan p",
        "SELECT route, (SELECT count(id + weight_kg) FROM wh.shipments s WHERE s.route = p.route) FROM plan p",
    ),
    "entropy": (
        "SELECT route, (SELECT entropy(is_late) + 1 FROM wh.shipments s WHERE s.route = p.route) FROM plan p",
        "SELECT route, if(route = 9, 1, 2) FROM plan",
    ),
    "filter": (
        "SELECT route FROM plan p WHERE (SELECT approx_count_distinct(id) FROM wh.shipments s WHERE "
        "s.route = p.route) = 0",
        "SELECT 9",
    ),
    "lateral": (
        "SELECT route, n FROM plan p, (SELECT regr_count(id, id) AS n FROM wh.shipments s WHERE s.route "
        "= p.route HAVING n < 5)",
        "SELECT 9, 0",
    ),
}
CONTROLS = {
    "count": (
        "SELECT route, (SELECT count(*) FROM wh.shipments s WHERE s.route = p.route) FROM plan p",
        "SELECT route, if(route = 9, 0, 10) FROM plan",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_correlated_aggregate_of_no_rows(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_correlated_aggregate_of_no_rows_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])
