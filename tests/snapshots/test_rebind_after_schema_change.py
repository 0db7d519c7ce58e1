"""The first statement of a session after a completed schema change must use the new schema."""

import json

import pytest

ROWS_SQL = "SELECT i AS id, i % 3 AS store, 'x' AS code FROM range(100) AS t(i)"
POSITIONAL_SQL = "SELECT sum(#5) FROM wh.{}, (SELECT 1 AS a, 100 AS b)"


def test_positional_reference_after_add_column(small_cluster):
    small_cluster.create_table("positions", ROWS_SQL)
    client = small_cluster.connect()
    assert client.execute(POSITIONAL_SQL.format("positions")).fetchall() == [(10000,)]
    small_cluster.run_command("table", "add-column", "positions", "added", "INTEGER")
    try:
        rows = client.execute(POSITIONAL_SQL.format("positions")).fetchall()
    except Exception as error:  # Documented for a statement whose meaning changes.
        assert "SCHEMA_CHANGED" in str(error)  # noqa: PT017 (success is correct too)
    else:
        assert rows == [(100,)]


def test_positional_reference_in_new_session_control(small_cluster):
    small_cluster.create_table("positions_control", ROWS_SQL)
    small_cluster.run_command("table", "add-column", "positions_control", "added", "INTEGER")
    assert small_cluster.connect().execute(POSITIONAL_SQL.format("positions_control")).fetchall() == [(100,)]


def repeat_after_cluster_by(cluster, table, sql, parameters):
    cluster.create_table(table, ROWS_SQL)
    client = cluster.connect()
    expected = client.execute(sql.format(table), parameters).fetchall()
    cluster.run_command("table", "cluster-by", table, "store")
    assert client.execute(sql.format(table), parameters).fetchall() == expected


@pytest.mark.parametrize(
    ("table", "sql", "parameters"),
    [
        ("list_parameter", "SELECT sum(id) FROM wh.{} WHERE store IN ?", [[1, 2]]),
        ("pivoted", "PIVOT (SELECT store, id FROM wh.{}) ON store USING sum(id)", None),
    ],
)
def test_unchanged_statement_after_cluster_by(small_cluster, table, sql, parameters):
    repeat_after_cluster_by(small_cluster, table, sql, parameters)


def test_unchanged_statement_after_cluster_by_control(small_cluster):
    repeat_after_cluster_by(small_cluster, "plain", "SELECT sum(id) FROM wh.{} WHERE store IN (1, 2)", None)


def test_unchanged_statement_after_rollback_of_column(small_cluster):
    small_cluster.create_table("restored", ROWS_SQL)
    snapshot_id = json.loads(small_cluster.run_command("table", "describe", "restored").stdout)["snapshot_id"]
    small_cluster.run_command("table", "add-column", "restored", "added", "INTEGER")
    client = small_cluster.connect()
    client.execute("SELECT sum(id) FROM wh.restored").fetchall()
    small_cluster.run_command("table", "rollback", "restored", "--snapshot", snapshot_id)
    assert client.execute("SELECT sum(id) FROM wh.restored").fetchall() == [(4950,)]
