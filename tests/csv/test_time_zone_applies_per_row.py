"""A time zone name in one row's text must not apply to other rows."""

import pytest

from harness.queries import assert_same_rows

# Each value is a query and an equivalent reference query.
CASES = {
    "cast": (
        "SELECT id, if(id = 3, '2026-01-05 10:00:00 Asia/Tokyo', '2026-01-05 10:00:00')::TIMESTAMPTZ::VARCHAR FROM"
        " wh.shipments s",
        "SELECT id, if(id = 3, '2026-01-05 01:00:00+00', '2026-01-05 10:00:00+00') FROM wh.shipments s",
    ),
    "strptime": (
        "SELECT id, strptime(if(id = 3, '2026-01-05 10:00:00 Asia/Tokyo', '2026-01-05 10:00:00'), ['%Y-%m-%d "
        "%H:%M:%S %Z', '%Y-%m-%d %H:%M:%S'])::VARCHAR FROM wh.shipments s",
        "SELECT id, if(id = 3, '2026-01-05 01:00:00+00', '2026-01-05 10:00:00+00') FROM wh.shipments s",
    ),
    "nested_cast": (
        "SELECT id, hour(([if(id = 3, '2026-01-05 10:00:00 Asia/Tokyo', '2026-01-05 "
        "10:00:00')]::TIMESTAMPTZ[])[1]) FROM wh.shipments",
        "SELECT id, if(id = 3, 1, 10) FROM wh.shipments",
    ),
    "constant_list": (
        "SELECT id, hour((['2026-01-05 10:00:00 Asia/Tokyo', '2026-01-05 "
        "10:00:00']::TIMESTAMPTZ[])[if(id = 3, 1, 2)]) FROM wh.shipments",
        "SELECT id, if(id = 3, 1, 10) FROM wh.shipments",
    ),
    "try_cast": (
        "SELECT id, hour(TRY_CAST(if(id = 5, 'never', if(id = 3, '2026-01-05 10:00:00 Asia/Tokyo', "
        "'2026-01-05 10:00:00')) AS TIMESTAMPTZ)) FROM wh.shipments",
        "SELECT id, CASE id WHEN 3 THEN 1 WHEN 5 THEN NULL ELSE 10 END FROM wh.shipments",
    ),
    "local_rows": (
        "SELECT route, hour(if(route = 0, '2026-01-05 10:00:00 Asia/Tokyo', '2026-01-05 "
        "10:00:00')::TIMESTAMPTZ) FROM plan WHERE route IN (SELECT route FROM wh.shipments)",
        "FROM (VALUES (0, 1), (1, 10), (2, 10))",
    ),
}
CONTROLS = {
    "offset": (
        "SELECT id, if(id = 3, '2026-01-05 10:00:00+09', '2026-01-05 10:00:00')::TIMESTAMPTZ::VARCHAR FROM "
        "wh.shipments s",
        "SELECT id, if(id = 3, '2026-01-05 01:00:00+00', '2026-01-05 10:00:00+00') FROM wh.shipments s",
    ),
}


@pytest.mark.parametrize("case_name", CASES)
def test_time_zone_applies_to_later_rows(cluster, case_name):
    assert_same_rows(cluster, *CASES[case_name])


@pytest.mark.parametrize("case_name", CONTROLS)
def test_time_zone_applies_to_later_rows_control(cluster, case_name):
    assert_same_rows(cluster, *CONTROLS[case_name])
