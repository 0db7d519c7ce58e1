"""A statement whose meaning an added column does not change must be rebound without an error."""

import itertools

import pandas
import pytest

pytestmark = pytest.mark.shares_cluster


COLUMN_INDEXES = itertools.count()
rates = pandas.DataFrame({"route_id": [1, 2], "rate": [5, 6]})


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", "SELECT 1 AS route_id, 10 AS weight, 0 AS depot, 0 AS unused")


def check_rebinding(cluster, sql, parameters=None):
    connection = cluster.connect()
    connection.execute("SET threads = 4")
    expected_rows = connection.execute(sql, parameters).fetchall()
    for _ in range(8):  # The data frame's failure depends on which thread receives the coordinator's error.
        cluster.run_command("table", "add-column", "shipments", f"added_{next(COLUMN_INDEXES)}", "INTEGER")
        assert connection.execute(sql, parameters).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("SELECT sum(weight * rate) FROM wh.shipments JOIN rates USING (route_id)", None),
        ("SELECT sum(weight * ?) FROM wh.shipments WHERE route_id IN ?", [2, [1, 2]]),
        ("PIVOT wh.shipments ON route_id USING sum(weight) GROUP BY depot", None),
    ],
    ids=["data_frame", "parameters", "pivot"],
)
def test_statement_is_rebound(small_cluster, sql, parameters):
    check_rebinding(small_cluster, sql, parameters)


def test_statement_with_literals_control(small_cluster):
    check_rebinding(small_cluster, "SELECT sum(weight * 2) FROM wh.shipments WHERE route_id IN [1, 2]")
