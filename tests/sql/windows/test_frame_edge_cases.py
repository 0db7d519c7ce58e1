"""Window functions must use exactly the rows of their frame."""

import pytest

from harness.queries import assert_same_rows

pytestmark = pytest.mark.shares_cluster


# Each value is a query and an equivalent reference query.
CASES = {
    "mad_with_exclusion": (
        "SELECT id, mad(pallets) OVER (PARTITION BY is_late ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND "
        "UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) FROM wh.shipments s",
        "SELECT id, (SELECT mad(pallets) FROM wh.shipments o WHERE o.is_late = s.is_late AND o.id <> s.id) FROM "
        "wh.shipments s",
    ),
    "ordered_mode": (
        "SELECT id, mode(weight_kg % 3 ORDER BY id) OVER (ORDER BY id ROWS 3 PRECEDING) FROM wh.shipments s",
        "SELECT id, (SELECT mode(weight_kg % 3 ORDER BY o.id) FROM wh.shipments o WHERE o.id BETWEEN s.id - 3 AND "
        "s.id) FROM wh.shipments s",
    ),
    "first_value_without_order": (
        "SELECT id, first_value(weight_kg) OVER (ROWS CURRENT ROW) FROM wh.shipments s",
        "SELECT id, weight_kg FROM wh.shipments s",
    ),
    "largest_offset": (
        "SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 9223372036854775807 FOLLOWING AND 9223372036854775807 "
        "FOLLOWING) FROM wh.shipments s",
        "SELECT id, 0 FROM wh.shipments s",
    ),
    "empty_groups_frame": (
        "SELECT id, count(*) OVER (ORDER BY day_number GROUPS BETWEEN 2 PRECEDING AND 50 PRECEDING) FROM "
        "wh.shipments s",
        "SELECT id, 0 FROM wh.shipments s",
    ),
    "empty_frame_without_ties": (
        "SELECT id, count(*) OVER (ORDER BY id ROWS BETWEEN 7 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES), median(id) "
        "OVER (ORDER BY id ROWS BETWEEN 7 FOLLOWING AND 2 FOLLOWING EXCLUDE TIES) FROM wh.shipments s",
        "SELECT id, 0, NULL FROM wh.shipments s",
    ),
    "fill_extrapolation": (
        "SELECT id, fill(pallets) OVER (ORDER BY id) FROM wh.shipments s QUALIFY id = 29",
        "SELECT 29, 3",
    ),
}
CONTROLS = {
    "mad": (
        "SELECT id, mad(pallets) OVER (PARTITION BY is_late) FROM wh.shipments s",
        "SELECT id, (SELECT mad(pallets) FROM wh.shipments o WHERE o.is_late = s.is_late) FROM wh.shipments s",
    ),
    "first_value": (
        "SELECT id, first_value(weight_kg) OVER (ORDER BY id ROWS CURRENT ROW) FROM wh.shipments s",
        "SELECT id, weight_kg FROM wh.shipments s",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_window_frame_edge_cases(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_window_frame_edge_cases_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])


def test_fill_extrapolates_decreasing_dates(cluster):
    assert_same_rows(
        cluster,
        "SELECT fill(if(id < 2, DATE '2026-03-09' - id, NULL)) OVER (ORDER BY id) FROM wh.shipments",
        "SELECT DATE '2026-03-09' - id FROM wh.shipments",
    )


@pytest.mark.parametrize("step", [-3, -1, 2])
@pytest.mark.parametrize(
    "value",
    [
        "DATE '1969-12-20' + {}",
        "TIME '12:00:00' + to_seconds({})",
        *(
            f"(TIMESTAMP '2026-03-09' + to_seconds({{}}))::{type_name}"
            for type_name in ("TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS", "TIMESTAMPTZ")
        ),
    ],
)
def test_fill_of_temporal_types(cluster, value, step):
    value = value.format(f"id * {step}")
    assert_same_rows(
        cluster,
        f"SELECT id, (fill(if(id IN (8, 9, 11, 12), {value}, NULL)) OVER (ORDER BY id))::VARCHAR FROM wh.shipments",
        f"SELECT id, ({value})::VARCHAR FROM wh.shipments",
    )
