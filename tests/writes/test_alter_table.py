"""ALTER TABLE changes only metadata, and earlier snapshots keep their schema."""

import duckdb
import pytest

from harness.cluster import get_last_query
from harness.commands import create_view

pytestmark = pytest.mark.shares_cluster


@pytest.mark.parametrize("is_clustered", [False, True])
@pytest.mark.parametrize(
    "alterations",
    [
        ["ADD COLUMN note JSON", "ADD COLUMN IF NOT EXISTS note INTEGER"],
        ["DROP COLUMN label", "DROP COLUMN IF EXISTS label", "ADD COLUMN label VARCHAR"],
        ["RENAME COLUMN label TO old", "RENAME COLUMN price TO label", "RENAME id TO ID"],
        ["ALTER category TYPE BIGINT", "ALTER price TYPE DECIMAL(12, 2)", "ALTER price TYPE DECIMAL(30, 2)"],
    ],
    ids=lambda alterations: alterations[0],
)
def test_old_rows_survive_changes_and_compaction(small_cluster, mirror, alterations, is_clustered):
    if is_clustered:
        mirror.run_statements("ALTER TABLE wh.items SET SORTED BY (id)")
    original_rows = mirror.client.execute("FROM wh.items ORDER BY id").fetchall()
    snapshot_id = get_last_query(mirror.client)["snapshot_id"]
    mirror.run_statements(
        "INSERT INTO wh.items FROM wh.items", *(f"ALTER TABLE wh.items {text}" for text in alterations)
    )
    mirror.compare_tables("items")
    mirror.run_statements(
        "SELECT min(COLUMNS(*)), max(COLUMNS(*)) FROM wh.items", "INSERT INTO wh.items FROM wh.items WHERE id < 50"
    )
    mirror.run_statements("DELETE FROM wh.items WHERE category > 2 AND id > 9")
    mirror.compare_tables("items")
    small_cluster.run_command("compact", "items")
    mirror.compare_tables("items")
    assert mirror.client.execute(f"FROM wh.items AT (VERSION => {snapshot_id}) ORDER BY id").fetchall() == original_rows


def test_widened_columns_hold_new_values_beside_the_old(small_cluster, mirror):
    mirror.run_statements(
        "CREATE TABLE wh.numbers (small TINYINT, unsigned UBIGINT, ratio FLOAT)",
        "INSERT INTO wh.numbers VALUES (-128, 18446744073709551615, 0.1), (127, 0, 'nan'), (NULL, NULL, NULL)",
        "FROM wh.numbers",
        "ALTER TABLE wh.numbers ALTER small TYPE BIGINT",
        "ALTER TABLE wh.numbers ALTER unsigned TYPE DECIMAL(38, 0)",
        "ALTER TABLE wh.numbers ALTER ratio TYPE DOUBLE",
        "INSERT INTO wh.numbers VALUES (9_000_000_000, -1, 0.1), (9_000_000_001, 1, 0.2)",
    )
    small_cluster.run_command("load", "numbers", "--replace-where", "ratio = 0.2::DOUBLE")
    mirror.oracle.execute("DELETE FROM wh.numbers WHERE ratio = 0.2::DOUBLE")
    for _ in range(2):
        for condition in (
            "true",
            "small = 127",
            "small > 200",
            "unsigned > 9223372036854775807",
            "unsigned < 0",
            "ratio > 0.1",
        ):
            mirror.run_statements(f"FROM wh.numbers WHERE {condition}")
        mirror.run_statements("SELECT min(COLUMNS(*)), max(COLUMNS(*)) FROM wh.numbers")
        small_cluster.run_command("compact", "numbers")


def test_correction_reads_columns_whose_names_were_swapped(small_cluster, mirror):
    mirror.run_statements(
        "CREATE TABLE wh.pairs AS SELECT range AS a, -range AS b FROM range(5)",
        *(f"ALTER TABLE wh.pairs RENAME {change}" for change in ("a TO c", "b TO a", "c TO b")),
        "INSERT INTO wh.pairs FROM wh.pairs",
    )
    small_cluster.run_command("load", "pairs", "--replace-where", "b + 0 = 3")
    mirror.oracle.execute("DELETE FROM wh.pairs WHERE b = 3")
    mirror.compare_tables("pairs")


def test_renamed_table_has_its_old_name_in_earlier_snapshots(mirror):
    snapshot_id = get_last_query(mirror.client)["snapshot_id"]
    mirror.run_statements("ALTER TABLE wh.items RENAME TO goods", "ALTER TABLE wh.goods RENAME TO Goods")
    mirror.compare_tables("goods")
    assert mirror.client.execute(f"SELECT count(*) FROM wh.items AT (VERSION => {snapshot_id})").fetchall() == [(100,)]
    with pytest.raises(duckdb.CatalogException):
        mirror.client.execute("FROM wh.items")


@pytest.mark.parametrize(
    ("alteration", "error"),
    [
        ("RENAME TO items", "INVALID_ARGUMENT"),
        ("RENAME TO other", "item_days"),
        ("DROP COLUMN price", "item_days"),
        ("RENAME COLUMN price TO cost", "item_days"),
        ("DROP COLUMN absent", "INVALID_ARGUMENT"),
        ("DROP COLUMN day", "partition_by"),
        ("RENAME COLUMN day TO date", "partition_by"),
        ("DROP COLUMN id", "cluster key"),
        ("ADD COLUMN LABEL INTEGER", "INVALID_ARGUMENT"),
        ("ADD COLUMN note INTEGER DEFAULT 1", "UNSUPPORTED"),
        ("ALTER COLUMN label SET NOT NULL", "UNSUPPORTED"),
        ("ALTER COLUMN category TYPE SMALLINT", "UNSUPPORTED"),
        ("ALTER COLUMN category TYPE UBIGINT", "UNSUPPORTED"),
        ("ALTER COLUMN price TYPE DECIMAL(12, 3)", "UNSUPPORTED"),
        ("ALTER COLUMN category TYPE BIGINT USING category + 1", "UNSUPPORTED"),
        ("SET PARTITIONED BY (category)", "UNSUPPORTED"),
        ("SET SORTED BY (id DESC)", "UNSUPPORTED"),
        ("SET SORTED BY (absent)", "INVALID_ARGUMENT"),
    ],
)
def test_refused_alteration_changes_nothing(small_cluster, mirror, alteration, error):
    mirror.run_statements(
        "BEGIN",
        "CREATE TABLE wh.sorted AS FROM wh.items LIMIT 0",
        "ALTER TABLE wh.sorted SET PARTITIONED BY (year(day), month(day))",
        "ALTER TABLE wh.sorted SET SORTED BY (id)",
        "INSERT INTO wh.sorted FROM wh.items",
        "COMMIT",
    )
    if error == "item_days":
        create_view(small_cluster, "item_days", "SELECT day, sum(price) AS total FROM sorted GROUP BY day")
    with pytest.raises(duckdb.Error, match=error):
        mirror.client.execute(f"ALTER TABLE wh.sorted {alteration}")
    mirror.compare_tables("sorted")


@pytest.mark.parametrize("expression", ["absent", "random()", "(SELECT 1)", "current_setting('threads') + id"])
def test_invalid_partitioning_is_refused(mirror, expression):
    mirror.client.execute("CREATE TABLE wh.empty (id INTEGER)")
    with pytest.raises(duckdb.Error, match="INVALID_ARGUMENT"):
        mirror.client.execute(f"ALTER TABLE wh.empty SET PARTITIONED BY ({expression})")
