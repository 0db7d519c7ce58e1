"""Windows with different PARTITION BY lists must not share their partitions."""

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "both_join_keys": (
        "SELECT id, sum(weight_kg) OVER (PARTITION BY s.route, p.route), count(*) OVER (PARTITION BY s.route, "
        "is_late) FROM wh.shipments s JOIN plan p ON s.route = p.route",
        "SELECT id, (SELECT sum(weight_kg) FROM wh.shipments o WHERE o.route = s.route), (SELECT count(*) FROM "
        "wh.shipments o WHERE o.route = s.route AND o.is_late = s.is_late) FROM wh.shipments s",
    ),
    "repeated_key": (
        "SELECT id, sum(weight_kg) OVER (PARTITION BY route, route), count(*) OVER (PARTITION BY route, is_late) "
        "FROM wh.shipments s",
        "SELECT id, (SELECT sum(weight_kg) FROM wh.shipments o WHERE o.route = s.route), (SELECT count(*) FROM "
        "wh.shipments o WHERE o.route = s.route AND o.is_late = s.is_late) FROM wh.shipments s",
    ),
}
CONTROLS = {
    "one_join_key": (
        "SELECT id, sum(weight_kg) OVER (PARTITION BY s.route), count(*) OVER (PARTITION BY s.route, is_late) FROM"
        " wh.shipments s JOIN plan p ON s.route = p.route",
        "SELECT id, (SELECT sum(weight_kg) FROM wh.shipments o WHERE o.route = s.route), (SELECT count(*) FROM "
        "wh.shipments o WHERE o.route = s.route AND o.is_late = s.is_late) FROM wh.shipments s",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_windows_share_wrong_partitions(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_windows_share_wrong_partitions_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])
