"""A transaction commits after concurrent commits unless they change its effect."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster

UPSERT = (
    "MERGE INTO wh.items USING (SELECT {} AS id) source USING (id) "
    "WHEN MATCHED THEN UPDATE SET price = price + 1 WHEN NOT MATCHED THEN INSERT (id, price) VALUES (source.id, 1)"
)
INSERT = "INSERT INTO wh.items (id, category) VALUES ({}, 50), (-1000, 50), (1000, 50)"


def run_concurrently(mirror, other_client, statement, concurrent_statement):
    """Commits `concurrent_statement` between `statement` and its COMMIT."""
    mirror.client.execute(f"BEGIN; {statement}")
    for connection in (other_client, mirror.oracle):
        connection.execute(concurrent_statement)
    mirror.client.execute("COMMIT")


@pytest.mark.parametrize(
    ("statement", "concurrent_statement"),
    [
        (INSERT.format(200), "DELETE FROM wh.items"),
        (INSERT.format(200), "ALTER TABLE wh.items ADD COLUMN note VARCHAR"),
        ("DELETE FROM wh.items WHERE id = 1", INSERT.format(2)),
        ("DELETE FROM wh.items WHERE id = 1", "DELETE FROM wh.items WHERE id = 2"),
        ("DELETE FROM wh.items WHERE id = 1", "DELETE FROM wh.items WHERE id > 9"),
        ("UPDATE wh.items SET price = 0 WHERE id IN (FROM range(3))", "UPDATE wh.items SET price = 1 WHERE id = 50"),
        (UPSERT.format(200), UPSERT.format(201)),
        (UPSERT.format(1), UPSERT.format(2)),
        ("ALTER TABLE wh.items RENAME COLUMN price TO cost", INSERT.format(200)),
        ("CREATE OR REPLACE TABLE wh.items AS SELECT 1 AS id", INSERT.format(200)),
    ],
)
def test_independent_commit_is_no_conflict(mirror, other_client, statement, concurrent_statement):
    run_concurrently(mirror, other_client, statement, concurrent_statement)
    mirror.oracle.execute(statement)
    mirror.compare_tables("items")


@pytest.mark.parametrize(
    ("statement", "concurrent_statement"),
    [
        ("DELETE FROM wh.items WHERE id = 1", "DELETE FROM wh.items WHERE id < 3"),
        ("DELETE FROM wh.items WHERE id = 200", INSERT.format(200)),
        ("DELETE FROM wh.items WHERE id = 1", "UPDATE wh.items SET label = 'changed' WHERE id < 3"),
        ("UPDATE wh.items SET price = 5 WHERE id = 1", "UPDATE wh.items SET price = 6 WHERE id = 1"),
        ("UPDATE wh.items SET price = price + 1 WHERE id = 1", "UPDATE wh.items SET label = 'kept' WHERE id = 1"),
        ("UPDATE wh.items SET price = 0 WHERE id = 1", "ALTER TABLE wh.items ADD COLUMN note VARCHAR"),
        (UPSERT.format(200), UPSERT.format(200)),
        (
            "MERGE INTO wh.items USING range(1, 2) ON id = range WHEN NOT MATCHED THEN INSERT (id) VALUES (range)",
            "DELETE FROM wh.items WHERE id = 1",
        ),
        ("DELETE FROM wh.items; " + UPSERT.format(200), INSERT.format(200)),
        ("DELETE FROM wh.items WHERE id = (SELECT max(id) FROM wh.items)", INSERT.format(200)),
        ("CREATE OR REPLACE TABLE wh.items AS FROM wh.items WHERE id > 5", INSERT.format(200)),
        (INSERT.format(200), "CREATE OR REPLACE TABLE wh.items AS FROM wh.items"),
        (INSERT.format(200), "ALTER TABLE wh.items DROP COLUMN category"),
        ("DELETE FROM wh.items; CREATE TABLE wh.other (a INTEGER)", "CREATE TABLE wh.OTHER (b INTEGER)"),
        ("ALTER TABLE wh.items ADD COLUMN a INTEGER", "ALTER TABLE wh.items ADD COLUMN b VARCHAR"),
        ("DELETE FROM wh.items; ALTER TABLE wh.items SET PARTITIONED BY (day)", INSERT.format(200)),
    ],
)
def test_dependent_commit_is_a_conflict(mirror, other_client, statement, concurrent_statement):
    with pytest.raises(duckdb.Error, match=r"COMMIT_CONFLICT \(retryable\)"):
        run_concurrently(mirror, other_client, statement, concurrent_statement)
    mirror.compare_tables("items")


def test_statement_that_was_prepared_before_the_transaction_has_exact_conflicts(mirror, other_client):
    mirror.run_statements("PREPARE reset AS UPDATE wh.items SET price = 5 WHERE id = 1")
    run_concurrently(mirror, other_client, "EXECUTE reset", "UPDATE wh.items SET price = 6 WHERE id = 2")
    with pytest.raises(duckdb.Error, match="COMMIT_CONFLICT"):
        run_concurrently(mirror, other_client, "EXECUTE reset", "UPDATE wh.items SET price = 6 WHERE id = 1")


def test_merges_of_one_key_into_an_empty_table_conflict(mirror, other_client):
    mirror.run_statements("DELETE FROM wh.items")
    with pytest.raises(duckdb.Error, match="COMMIT_CONFLICT"):
        run_concurrently(mirror, other_client, UPSERT.format(1), UPSERT.format(1))


@pytest.mark.parametrize("is_clustered", [False, True])
def test_changes_are_carried_over_to_compacted_segments(small_cluster, mirror, is_clustered):
    if is_clustered:
        mirror.run_statements("ALTER TABLE wh.items SET SORTED BY (category)")
    mirror.run_statements(
        "INSERT INTO wh.items FROM wh.items WHERE id < 10",
        "BEGIN",
        "DELETE FROM wh.items WHERE id = 1",
        "UPDATE wh.items SET price = price + 1 WHERE id < 5",
        "DELETE FROM wh.items WHERE id = (SELECT max(id) FROM wh.items)",
        UPSERT.format(6),
        UPSERT.format(200),
    )
    small_cluster.run_command("compact", "items")
    mirror.run_statements("COMMIT")
    mirror.compare_tables("items")


def test_concurrent_statements_lose_nothing(small_cluster, mirror):
    statements = [UPSERT.format(200), "UPDATE wh.items SET price = price + 1 WHERE id = 1", INSERT.format(300)] * 4

    def run_statements(_):
        with small_cluster.connect_client(threads=1) as client:
            for statement in statements:
                client.execute(statement)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(run_statements, range(3)))
    mirror.oracle.execute(";".join(statements * 3))
    mirror.compare_tables("items")


@pytest.mark.parametrize(
    ("column_type", "old_value", "new_value"),
    [
        ("DECIMAL(38, 0)", "0", "-1"),
        ("DOUBLE", "0", "'-0.0'"),
        ("FLOAT[]", "[0]", "'[-0.0]'"),
        ("INTEGER[]", "NULL", "[]"),
        ("STRUCT(a TIMESTAMPTZ, b DOUBLE)", "NULL", "{a: NULL, b: NULL}"),
    ],
)
def test_change_to_a_value_with_the_same_duckdb_hash_is_a_conflict(
    mirror, other_client, column_type, old_value, new_value
):
    mirror.run_statements(
        f"CREATE TABLE wh.accounts AS SELECT range AS id, ({old_value})::{column_type} AS value FROM range(9)"
    )
    update = "UPDATE wh.accounts SET id = id + 100 WHERE id = {}"
    change = f"UPDATE wh.accounts SET value = {new_value} WHERE id = 1"
    run_concurrently(mirror, other_client, update.format(2), "DELETE FROM wh.accounts WHERE id = 3")
    with pytest.raises(duckdb.Error, match="COMMIT_CONFLICT"):
        run_concurrently(mirror, other_client, update.format(1), change)


def test_conflict_rolls_back_temporary_tables(mirror, other_client):
    mirror.client.execute("CREATE TEMP TABLE queue AS SELECT 1 AS id")
    with pytest.raises(duckdb.Error, match="COMMIT_CONFLICT"):
        run_concurrently(
            mirror,
            other_client,
            "UPDATE wh.items SET price = 0 WHERE id IN (FROM queue); DELETE FROM queue",
            "DELETE FROM wh.items WHERE id = 1",
        )
    assert mirror.client.execute("FROM queue").fetchall() == [(1,)]
