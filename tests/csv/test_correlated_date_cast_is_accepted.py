"""A cast of dates such as 14 Mar 2024 works beside a correlated subquery on the column, as in c996b9a (C9)."""

import datetime

import pytest

FIRST_DAY, SECOND_DAY = datetime.date(2024, 2, 2), datetime.date(2024, 3, 14)


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", "SELECT DATE '2024-03-14' AS ship_date FROM range(3)")


def query_plan(cluster, path, sql):
    path.write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n")
    return cluster.connect().execute(sql.format(path)).fetchall()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT day::DATE, (SELECT count(*) FROM wh.shipments WHERE ship_date = p.day::DATE) FROM '{}' p ORDER BY 1",
        "SELECT day::DATE, n FROM '{}' p, (SELECT count(*) AS n FROM wh.shipments WHERE ship_date = p.day::DATE) "
        "ORDER BY 1",
    ],
    ids=["scalar", "lateral"],
)
def test_cast_in_correlated_subquery(small_cluster, tmp_path, sql):
    assert query_plan(small_cluster, tmp_path / "plan.csv", sql) == [(FIRST_DAY, 0), (SECOND_DAY, 3)]


def test_cast_in_join_control(small_cluster, tmp_path):
    sql = (
        "SELECT day::DATE, count(ship_date) FROM '{}' LEFT JOIN wh.shipments ON ship_date = day::DATE "
        "GROUP BY 1 ORDER BY 1"
    )
    assert query_plan(small_cluster, tmp_path / "plan.csv", sql) == [(FIRST_DAY, 0), (SECOND_DAY, 3)]
