"""A view's SQL can name a column that DuckDB's optimizer removes from the bound expression."""

import pytest

from harness.commands import get_snapshot_id
from harness.queries import fetch_rows
from harness.tables import generate_table_name

FOLDED_CONDITIONS = ["1 = 1 OR region = 7", "CASE WHEN 'all' = 'all' THEN true ELSE region = 7 END"]
CONTROL_CONDITION = "region IS NULL OR region = 7"


def create_view(cluster, condition):
    """Returns the table's name, its snapshot id before the column region existed, and the result of the view's
    creation.
    """
    table_name = generate_table_name()
    cluster.create_table(table_name, "SELECT i AS id, i % 3 AS depot FROM range(100) t(i)")
    snapshot_id = get_snapshot_id(cluster, table_name)
    cluster.run_command("table", "add-column", table_name, "region", "INTEGER")
    query = f"SELECT depot, count(*) FROM {table_name} WHERE {condition} GROUP BY depot"
    return (
        table_name,
        snapshot_id,
        cluster.run_command("materialized-view", "create", table_name, "--query", query, check=False),
    )


def check_rollback(cluster, condition):
    table_name, snapshot_id, _ = create_view(cluster, condition)
    cluster.run_command("table", "rollback", table_name, "--snapshot", snapshot_id)
    assert fetch_rows(cluster, f"SELECT sum(id) FROM wh.{table_name}") == [(4950,)]


@pytest.mark.parametrize("condition", FOLDED_CONDITIONS)
def test_view_is_built(cluster, condition):
    result = create_view(cluster, condition)[2]
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("condition", FOLDED_CONDITIONS)
def test_table_is_readable_after_rollback(cluster, condition):
    check_rollback(cluster, condition)


def test_view_is_built_control(cluster):
    assert create_view(cluster, CONTROL_CONDITION)[2].returncode == 0


def test_table_is_readable_after_rollback_control(cluster):
    check_rollback(cluster, CONTROL_CONDITION)
