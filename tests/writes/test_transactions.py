"""A transaction reads its own writes, and publishes them with one commit or not at all."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


def count_items(connection):
    return connection.execute("SELECT count(*) FROM wh.items").fetchall()[0][0]


def get_head_id(connection):
    return connection.execute("SELECT max(snapshot_id) FROM splitplan_snapshots('wh')").fetchall()[0][0]


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_statements_read_earlier_writes_that_others_cannot(mirror, other_client, ending):
    head_id = get_head_id(other_client)
    mirror.run_statements("BEGIN")
    for statement in (
        "INSERT INTO wh.items (id) FROM range(100, 110)",
        "DELETE FROM wh.items WHERE id % 5 = 0",
        "UPDATE wh.items SET id = -id WHERE id > 95",
        "UPDATE wh.items SET label = 'twice' WHERE id < -100",
        "CREATE TABLE wh.copy AS FROM wh.items WHERE id < 20",
        "DELETE FROM wh.copy WHERE id > 0",
        "MERGE INTO wh.items USING wh.copy USING (id) WHEN MATCHED THEN UPDATE SET label = 'copied'",
    ):
        mirror.run_statements(statement, "SELECT count(*), min(id) FROM wh.items")
        mirror.compare_tables("items")
    assert mirror.client.execute(
        f"SELECT count(*) FROM wh.items ANTI JOIN wh.items old AT (VERSION => {head_id}) USING (id)"
    ).fetchall() == [(12,)]
    assert count_items(other_client) == 100
    assert get_head_id(other_client) == head_id
    mirror.run_statements(ending, "SELECT table_name FROM duckdb_tables() WHERE database_name = 'wh'")
    mirror.compare_tables("items")
    commits = other_client.execute(
        f"SELECT snapshot_id, table_name FROM splitplan_snapshots('wh') WHERE snapshot_id > {head_id}"
    )
    assert sorted(commits.fetchall()) == ([(head_id + 1, "copy"), (head_id + 1, "items")] if ending == "COMMIT" else [])


def test_rows_and_columns_change_in_one_transaction(mirror):
    mirror.client.execute("BEGIN")  # Plain DuckDB cannot commit this as one transaction.
    mirror.run_statements(
        "INSERT INTO wh.items FROM wh.items WHERE id < 9",
        "DELETE FROM wh.items WHERE id IN (1, 50)",
        "ALTER TABLE wh.items ADD COLUMN note VARCHAR",
        "UPDATE wh.items SET note = price WHERE id < 7",
        "ALTER TABLE wh.items DROP COLUMN price",
        "ALTER TABLE wh.items ADD COLUMN price INTEGER",
    )
    mirror.client.execute("COMMIT")
    mirror.compare_tables("items")


def test_other_connection_of_the_attachment_sees_no_uncommitted_table(mirror):
    mirror.client.execute("BEGIN; CREATE TABLE wh.draft AS SELECT 1; FROM wh.draft")
    with pytest.raises(duckdb.CatalogException):
        mirror.client.cursor().execute("FROM wh.draft")


def test_table_is_built_and_swapped_in_by_rename(mirror):
    mirror.run_statements(
        "BEGIN",
        "CREATE TABLE wh.next AS SELECT id, label FROM wh.items WHERE category = 1",
        "CREATE TABLE wh.scratch AS FROM wh.next",
        "ALTER TABLE wh.items RENAME TO previous",
        "ALTER TABLE wh.next RENAME TO items",
        "DROP TABLE wh.scratch",
        "CREATE TABLE wh.next (id INTEGER)",
        "COMMIT",
        "INSERT INTO wh.items VALUES (200, 'later')",
        "INSERT INTO wh.next VALUES (1)",
    )
    mirror.compare_tables("items", "previous", "next")


def test_transaction_without_a_net_change_commits_nothing(mirror):
    head_id = get_head_id(mirror.client)
    mirror.run_statements("BEGIN", "CREATE TABLE wh.scratch AS FROM wh.items", "DROP TABLE wh.scratch", "COMMIT")
    assert get_head_id(mirror.client) == head_id


def test_failed_statement_aborts_the_transaction(mirror):
    mirror.client.execute("BEGIN; DELETE FROM wh.items WHERE id < 50")
    with pytest.raises(duckdb.Error, match="QUERY_FAILED"):
        mirror.client.execute("UPDATE wh.items SET id = label::BIGINT")
    mirror.client.execute("COMMIT")
    mirror.compare_tables("items")


def test_pivot_has_the_labels_of_uncommitted_rows(mirror):
    pivot = "PIVOT wh.items ON category USING count(*) GROUP BY day"
    mirror.run_statements("BEGIN", "INSERT INTO wh.items (category) VALUES (9)", pivot)
    relation = mirror.client.sql(pivot)
    mirror.run_statements("INSERT INTO wh.items (category) VALUES (10)")
    with pytest.raises(duckdb.Error, match="SCHEMA_CHANGED"):
        relation.fetchall()


def test_first_transaction_of_a_database_reads_its_writes(start_cluster):
    with start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB").connect_client() as client:
        client.execute("BEGIN; CREATE TABLE wh.items AS FROM range(3); CREATE TABLE wh.copy AS FROM wh.items; COMMIT")
        assert client.execute("SELECT count(*) FROM wh.items, wh.copy").fetchall() == [(9,)]
