"""A grouping key whose value is 42 must not be refused as a repeated position and alias (A2)."""

import pytest

pytestmark = pytest.mark.shares_cluster


QUERY = "SELECT depot, getvariable('week'), count(*) FROM wh.parcels GROUP BY 1, getvariable('week')"
SCRIPTS = {
    "view": f"CREATE VIEW totals AS {QUERY}; FROM totals",
    "insert": f"CREATE TABLE totals (depot INT, week INT, row_count INT);"
    f"WITH c AS ({QUERY}) INSERT INTO totals FROM c; FROM totals",
}


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    small_cluster.create_table("parcels", "SELECT i % 2 AS depot FROM range(10) t(i)")
    return small_cluster


@pytest.mark.parametrize(
    ("script_name", "week"),
    [
        pytest.param("view", 42, marks=pytest.mark.xfail(reason="constant_key_42_is_refused", strict=True)),
        ("insert", 42),
        pytest.param("view", 41, id="view_control"),
        pytest.param("insert", 41, id="insert_control"),
    ],
)
def test_variable_as_grouping_key(parcels_cluster, script_name, week):
    connection = parcels_cluster.connect().execute(f"SET VARIABLE week = {week}")
    assert sorted(connection.execute(SCRIPTS[script_name]).fetchall()) == [(0, week, 5), (1, week, 5)]
