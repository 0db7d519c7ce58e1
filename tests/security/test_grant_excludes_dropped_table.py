"""A grant that is made after a drop does not cover the dropped table of the same name."""

import json

import pytest

from harness.commands import create_token, run_as_user, run_sql
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows


def test_grant_on_recreated_name_excludes_dropped_table(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "numbers", 987654, 987655)
    cluster.run_command("table", "drop", "numbers")
    append_rows(cluster, "numbers", 0, 1)
    token = create_token(cluster, "analyst", "reader", "numbers")
    assert "987654" not in run_sql(cluster, "FROM wh.numbers AT (VERSION => 1)", token).stdout


def list_readable_versions(cluster, token, table_name, snapshot_ids):
    """Also checks that `files` agrees, and that no hidden snapshot is listed or can be restored."""
    readable_ids = []
    listing = run_sql(cluster, "SELECT snapshot_id FROM splitplan_snapshots('wh')", token).stdout
    for snapshot_id in snapshot_ids:
        is_readable = run_sql(cluster, f"FROM wh.{table_name} AT (VERSION => {snapshot_id})", token).returncode == 0
        files = run_as_user(cluster, token, "files", table_name, "--snapshot", snapshot_id)
        assert (files.returncode == 0) == is_readable, files.stderr
        assert ({"snapshot_id": snapshot_id} in json.loads(listing or "[]")) == is_readable
        if is_readable:
            readable_ids.append(snapshot_id)
        else:
            rollback = run_as_user(cluster, token, "table", "rollback", table_name, "--snapshot", snapshot_id)
            assert "PERMISSION_DENIED" in rollback.stderr
    return readable_ids


@pytest.mark.parametrize("command", ["create", "grant"])
def test_grant_covers_snapshots_after_the_last_earlier_drop(small_cluster, command):
    cluster, name = small_cluster, f"numbers_{command}"

    def grant_table():
        if command == "create":
            return create_token(cluster, "analyst", "writer", name.upper())
        output = cluster.run_command("token", "create", "analyst", "--role", "writer", "--tables", "other").stdout
        cluster.run_command("token", "grant", json.loads(output)["token_id"], name.upper())
        return json.loads(output)["token"]

    def commit_rollback(snapshot_id):
        result = run_as_user(cluster, first_token, "table", "rollback", name, "--snapshot", snapshot_id)
        return json.loads(result.stdout)["snapshot_id"]

    first_id = append_rows(cluster, name, 0, 1)["snapshot_id"]
    undo_id = append_rows(cluster, name, 1, 2)["snapshot_id"]
    cluster.run_command("table", "rollback", name, "--snapshot", first_id)
    first_token = grant_table()
    cluster.run_command("table", "drop", name)
    absent_token = grant_table()
    second_id = append_rows(cluster, name, 2, 3)["snapshot_id"]
    second_token = grant_table()
    cluster.run_command("table", "drop", name)
    restored_id = commit_rollback(first_id)
    snapshot_ids = [first_id, undo_id, second_id, restored_id]
    for token, expected_ids in [
        (first_token, snapshot_ids),
        (absent_token, snapshot_ids[2:]),
        (second_token, snapshot_ids[2:]),
        (grant_table(), snapshot_ids[3:]),
        (create_token(cluster, "auditor", "writer", "*", name), snapshot_ids),
    ]:
        assert list_readable_versions(cluster, token, name, snapshot_ids) == expected_ids


def test_repeated_grant_keeps_its_snapshots_and_a_renewed_one_does_not(small_cluster):
    cluster = small_cluster
    snapshot_id = append_rows(cluster, "renewed", 0, 1)["snapshot_id"]
    output = json.loads(cluster.run_command("token", "create", "a", "--role", "writer", "--tables", "renewed").stdout)
    cluster.run_command("table", "drop", "renewed")
    cluster.run_command("token", "grant", output["token_id"], "renewed", "other")
    assert list_readable_versions(cluster, output["token"], "renewed", [snapshot_id]) == [snapshot_id]
    for command in ("ungrant", "grant"):
        cluster.run_command("token", command, output["token_id"], "renewed")
    assert list_readable_versions(cluster, output["token"], "renewed", [snapshot_id]) == []
