"""A grouping key is one key, whether a set names it with its table, without it, by position or by alias."""

import pytest

pytestmark = pytest.mark.shares_cluster


PLAN_SQL = "CREATE TABLE plan AS FROM (VALUES (0, 'north'), (1, 'south'), (2, 'south')) t(route_id, region)"
SELECT_SQL = "SELECT p.region AS area, mode, sum(weight_kg) FROM wh.shipments s JOIN plan p USING (route_id)"
GROUPINGS = {
    "qualified": "GROUPING SETS ((p.region, s.mode), (region), ())",
    "position": "GROUPING SETS ((1, 2), (region), ())",
    "alias": "GROUPING SETS ((area, mode), (region), ())",
    "rollup": "region, ROLLUP (p.region, mode)",
}


@pytest.fixture(scope="module")
def shipments_cluster(small_cluster):
    small_cluster.create_table(
        "shipments",
        "SELECT (i % 3)::INTEGER AS route_id, ['air', 'sea'][1 + i % 2] AS mode, i AS weight_kg FROM range(60) t(i)",
    )
    return small_cluster


def check_grouping(cluster, grouping):
    sql = f"{SELECT_SQL} GROUP BY {grouping} ORDER BY ALL"
    expected_rows = cluster.connect_oracle().execute(PLAN_SQL).execute(sql).fetchall()
    assert cluster.connect().execute(PLAN_SQL).execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("grouping_name", GROUPINGS)
def test_two_spellings_are_one_key(shipments_cluster, grouping_name):
    check_grouping(shipments_cluster, GROUPINGS[grouping_name])


def test_one_spelling_control(shipments_cluster):
    check_grouping(shipments_cluster, "GROUPING SETS ((p.region, s.mode), (p.region), ())")


@pytest.mark.parametrize(
    ("key", "grouping"),
    [
        ("region", "region, ROLLUP ({0}, mode)"),
        ("region", "region, {0}, ROLLUP (mode)"),
        ("region", "CUBE (region, mode, {0})"),
        ("upper(region)", "GROUPING SETS ((upper({0}), mode), (upper(region)), ())"),
    ],
)
def test_spelling_changes_no_result(shipments_cluster, key, grouping):
    source = "wh.shipments JOIN plan p USING (route_id)"
    sql = f"SELECT {key}, mode, GROUPING({key}, mode), count(*) FROM {source} GROUP BY {grouping} ORDER BY ALL"
    expected_rows = shipments_cluster.connect_oracle().execute(PLAN_SQL).execute(sql.format("region")).fetchall()
    assert shipments_cluster.connect().execute(PLAN_SQL).execute(sql.format("p.region")).fetchall() == expected_rows


@pytest.mark.parametrize("clause", ["HAVING region IS NOT NULL ORDER BY ALL", "ORDER BY region, mode"])
def test_other_clause_reads_the_same_key(shipments_cluster, clause):
    sql = f"{SELECT_SQL} GROUP BY {GROUPINGS['position']} {clause}"
    expected_rows = shipments_cluster.connect_oracle().execute(PLAN_SQL).execute(sql).fetchall()
    assert shipments_cluster.connect().execute(PLAN_SQL).execute(sql).fetchall() == expected_rows
