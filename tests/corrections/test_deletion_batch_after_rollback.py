"""A batch id whose commit was rolled back or dropped must not be acknowledged again."""

import json

import pytest


def repeat_after_undo(cluster, table, undo, has_new_rows):
    path = cluster.create_table(table, "SELECT i AS id FROM range(100) AS t(i)")
    snapshot_id = json.loads(cluster.run_command("table", "describe", table).stdout)["snapshot_id"]
    load = ["load", table, *[path] * has_new_rows, "--replace-where", "id < 10", "--batch-id", f"erase-{table}"]
    cluster.run_command(*load)
    if undo == "rollback":
        cluster.run_command("table", "rollback", table, "--snapshot", snapshot_id)
    else:
        cluster.run_command("table", "drop", table)
        cluster.run_command("load", table, path, "--create")
    result = cluster.run_command(*load, check=False)
    (remaining_count,) = cluster.connect().execute(f"SELECT count(*) FROM wh.{table} WHERE id < 10").fetchone()
    assert "BATCH_ID_REUSED" in result.stderr, f"returncode={result.returncode}, remaining_count={remaining_count}"


@pytest.mark.parametrize("undo", ["rollback", "drop"])
def test_repeated_deletion_is_refused(small_cluster, undo):
    repeat_after_undo(small_cluster, f"only_deletes_{undo}", undo, has_new_rows=False)


@pytest.mark.parametrize("undo", ["rollback", "drop"])
def test_repeated_replacement_is_refused_control(small_cluster, undo):
    repeat_after_undo(small_cluster, f"also_adds_{undo}", undo, has_new_rows=True)
