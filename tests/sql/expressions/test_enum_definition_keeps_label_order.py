"""An ENUM defined by UNION ALL starts with the labels of its first branch, in their order."""

import pytest

from harness.cluster import manage_clusters

LEVELS = ["low", "medium", "high"]
LABELS_SQL = "FROM (VALUES ('low'), ('medium'), ('high')) UNION ALL SELECT {} FROM wh.shipments"


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 3, "--worker-threads", 4)
        cluster.create_table("shipments", "SELECT i AS id, 'mode ' || hash(i) % 200 AS mode FROM range(600000) t(i)")
        yield cluster


@pytest.mark.parametrize("column", ["mode", "id::VARCHAR"])
def test_first_branch_keeps_its_order(warehouse, column):
    sql = f"CREATE TYPE label AS ENUM ({LABELS_SQL.format(column)}); SELECT enum_range(NULL::label)[:3]"
    for connection in [warehouse.connect_oracle()] + [warehouse.connect() for _ in range(3)]:
        assert connection.execute(sql).fetchall() == [(LEVELS,)]


@pytest.mark.parametrize("column", ["mode", "id::VARCHAR"])
def test_select_control(warehouse, column):
    assert [row[0] for row in warehouse.connect().execute(LABELS_SQL.format(column)).fetchall()[:3]] == LEVELS
