"""A write needs the writer role and the grants of its tables, and stores only the local columns that EXPLAIN lists."""

import duckdb
import pytest

from harness.cluster import get_last_query
from harness.commands import create_token
from harness.explain import list_operators

LOCAL_ROWS = "CREATE TEMP TABLE plan AS SELECT range AS id, range + 1 AS key, 'secret ' || range AS note FROM range(5)"


@pytest.mark.parametrize(
    ("role", "statement"),
    [
        ("reader", "INSERT INTO wh.items (id) VALUES (1)"),
        ("reader", "DELETE FROM wh.items"),
        ("reader", "DROP TABLE wh.items"),
        ("writer", "CREATE TABLE wh.other (id INTEGER)"),
        ("writer", "CREATE OR REPLACE TABLE wh.private AS SELECT 1"),
        ("writer", "BEGIN; CREATE TABLE wh.other AS FROM wh.items"),
        ("writer", "ALTER TABLE wh.items RENAME TO other"),
    ],
)
def test_write_without_the_role_or_the_grant_is_denied(small_cluster, mirror, role, statement):
    mirror.run_statements("CREATE TABLE wh.private AS SELECT 2 AS id")
    token = create_token(small_cluster, "ada", role, "items")
    with small_cluster.connect(token) as client, pytest.raises(duckdb.Error, match="PERMISSION_DENIED"):
        client.execute(statement)
    mirror.compare_tables("items", "private")


def test_commit_records_its_user_and_hides_other_tables(small_cluster, mirror):
    with small_cluster.connect(create_token(small_cluster, "ada", "writer", "items", "draft", "final")) as client:
        client.execute(
            "BEGIN; CREATE TABLE wh.draft AS FROM wh.items; INSERT INTO wh.draft FROM wh.draft;"
            "ALTER TABLE wh.draft RENAME TO final; DELETE FROM wh.items WHERE id IN (SELECT id FROM wh.final); COMMIT"
        )
        assert client.execute("SELECT count(*) FROM wh.final").fetchall() == [(200,)]
    last_commit = (
        "SELECT table_name, user_name, added_row_count, removed_row_count FROM splitplan_snapshots('wh') "
        "QUALIFY snapshot_id = max(snapshot_id) OVER () ORDER BY ALL"
    )
    assert mirror.client.execute(last_commit).fetchall() == [("final", "ada", 200, 0), ("items", "ada", 0, 100)]
    with small_cluster.connect(create_token(small_cluster, "bob", "reader", "items")) as client:
        assert client.execute(last_commit).fetchall() == [("items", "ada", 0, 100)]


def test_grant_of_a_renamed_table_reaches_no_earlier_table_of_its_name(small_cluster, mirror):
    mirror.client.execute("CREATE TABLE wh.report AS SELECT 'private' AS text")
    snapshot_id = get_last_query(mirror.client)["snapshot_id"]
    mirror.client.execute("BEGIN; DROP TABLE wh.report; ALTER TABLE wh.items RENAME TO report; COMMIT")
    with small_cluster.connect(create_token(small_cluster, "bob", "reader", "report")) as client:
        assert client.execute("SELECT count(*) FROM wh.report").fetchall() == [(100,)]
        with pytest.raises(duckdb.CatalogException):
            client.execute(f"FROM wh.report AT (VERSION => {snapshot_id})")


@pytest.mark.parametrize(
    ("statement", "stored_columns"),
    [
        ("INSERT INTO wh.items (label) SELECT note FROM plan", ["note"]),
        ("CREATE TABLE wh.other AS SELECT note, price FROM wh.items JOIN plan USING (id)", ["note"]),
        ("CREATE TABLE wh.other AS SELECT key, price FROM plan LEFT JOIN wh.items ON items.id = key", ["key"]),
        ("CREATE TABLE wh.other AS SELECT price FROM wh.items JOIN plan ON items.id = key", []),
        ("UPDATE wh.items SET label = note FROM plan WHERE items.id = key", ["note"]),
        ("MERGE INTO wh.items USING plan USING (id) WHEN NOT MATCHED THEN INSERT (id) VALUES (plan.id)", ["id"]),
        ("DELETE FROM wh.items WHERE id IN (SELECT key FROM plan)", []),
    ],
)
def test_explain_lists_the_stored_columns_that_keys_only_refuses(mirror, statement, stored_columns):
    mirror.run_statements(LOCAL_ROWS)
    (upload,) = (node for node in list_operators(mirror.client, statement) if node["name"].strip() == "BRIDGE_UPLOAD")
    columns = upload["extra_info"]["Columns"]
    columns = [columns] if isinstance(columns, str) else columns
    assert [column.removesuffix(" (stored)") for column in columns if column.endswith("(stored)")] == stored_columns
    mirror.compare_tables("items")
    mirror.client.execute("SET splitplan_upload_policy = 'keys_only'")
    if stored_columns:
        with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
            mirror.client.execute(statement)
    else:
        mirror.run_statements(statement)
    mirror.compare_tables("items")
