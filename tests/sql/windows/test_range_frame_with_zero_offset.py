"""In a RANGE frame, an offset of 0 includes all peers of the current row."""

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "zero_preceding": (
        "SELECT id, sum(weight_kg) OVER (ORDER BY day_number RANGE BETWEEN 3 PRECEDING AND 0 PRECEDING) FROM "
        "wh.shipments s",
        "SELECT id, (SELECT sum(weight_kg) FROM wh.shipments o WHERE o.day_number BETWEEN s.day_number - 3 AND "
        "s.day_number) FROM wh.shipments s",
    ),
    "zero_following": (
        "SELECT id, sum(weight_kg) OVER (ORDER BY day_number RANGE BETWEEN 0 FOLLOWING AND 2 FOLLOWING) FROM "
        "wh.shipments s",
        "SELECT id, (SELECT sum(weight_kg) FROM wh.shipments o WHERE o.day_number BETWEEN s.day_number AND "
        "s.day_number + 2) FROM wh.shipments s",
    ),
}
CONTROLS = {
    "current_row": (
        "SELECT id, sum(weight_kg) OVER (ORDER BY day_number RANGE BETWEEN 3 PRECEDING AND CURRENT ROW) FROM "
        "wh.shipments s",
        "SELECT id, (SELECT sum(weight_kg) FROM wh.shipments o WHERE o.day_number BETWEEN s.day_number - 3 AND "
        "s.day_number) FROM wh.shipments s",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_range_frame_with_zero_offset(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_range_frame_with_zero_offset_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])
