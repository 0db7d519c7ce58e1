"""A grouping key that the select list names twice has the same value in both columns (A1)."""

import pytest

SELECT_SQL = "SELECT route_id AS route, route_id, mode, count(*) FROM wh.shipments"


@pytest.fixture(scope="module")
def shipments_cluster(small_cluster):
    small_cluster.create_table("shipments", "SELECT i % 3 AS route_id, i % 2 AS mode FROM range(60) t(i)")
    return small_cluster


def check_grouping(cluster, grouping):
    sql = f"{SELECT_SQL} GROUP BY {grouping} ORDER BY ALL"
    oracle = cluster.connect_oracle().execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    assert cluster.connect().execute(sql).fetchall() == oracle.execute(sql).fetchall()


@pytest.mark.parametrize(
    "grouping",
    [
        "GROUPING SETS ((route, mode), (route_id), ())",
        "ROLLUP (1, 2, 3)",
        "ROLLUP (route, route_id, mode)",
        "CUBE (route_id, route, mode)",
        "CUBE (2, route, 3)",
        "ROLLUP (1, 2, 3) HAVING route_id IS NOT NULL",
    ],
)
def test_key_is_selected_twice(shipments_cluster, grouping):
    check_grouping(shipments_cluster, grouping)


def test_one_spelling_control(shipments_cluster):
    check_grouping(shipments_cluster, "GROUPING SETS ((route_id, mode), (route_id), ())")


@pytest.mark.parametrize("grouping", ["CUBE (a, b, mode)", "ROLLUP (1, 2, 3)", "GROUPING SETS ((a, mode), (b))"])
def test_computed_keys_stay_apart(shipments_cluster, grouping):
    sql = f"SELECT route_id % 2 a, route_id % 2 b, mode, count(*) FROM wh.shipments GROUP BY {grouping} ORDER BY ALL"
    expected_rows = shipments_cluster.connect_oracle().execute(sql).fetchall()
    assert shipments_cluster.connect().execute(sql).fetchall() == expected_rows
