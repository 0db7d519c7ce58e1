"""DELETE, UPDATE and MERGE have the effect and the result that they have in plain DuckDB."""

import duckdb
import pytest

from harness.cluster import get_last_query
from harness.commands import create_view, describe_table
from harness.queries import get_used_views

pytestmark = pytest.mark.shares_cluster

SOURCE = "(VALUES (1, 'one'), (2, NULL), (200, 'new'), (NULL, 'no key')) source(id, label)"
REPEATING_SOURCE = "(VALUES (1, 'same'), (1, 'same'), (200, 'new'), (200, 'new')) source(id, label)"
MERGE = f"MERGE INTO wh.items USING {SOURCE} ON items.id = source.id"
STATEMENTS = [
    "DELETE FROM wh.items",
    "TRUNCATE wh.items",
    "DELETE FROM wh.items WHERE false",
    "DELETE FROM wh.items WHERE id < 0",
    "DELETE FROM wh.items WHERE id = 7",
    "DELETE FROM wh.items WHERE label IS NULL OR category > 1",
    "DELETE FROM wh.items WHERE id IN (FROM range(5, 50, 5))",
    "DELETE FROM wh.items WHERE id NOT IN (SELECT id FROM wh.items WHERE category = 2)",
    "DELETE FROM wh.items a WHERE price < (SELECT avg(price) FROM wh.items b WHERE a.category = b.category)",
    f"DELETE FROM wh.items USING {REPEATING_SOURCE} WHERE items.id = source.id",
    "WITH keys AS MATERIALIZED (FROM range(3)) DELETE FROM wh.items WHERE id IN (FROM keys) OR id - 50 IN (FROM keys)",
    "UPDATE wh.items SET price = price * 2",
    "UPDATE wh.items SET id = category, category = id, label = DEFAULT WHERE id % 10 = 0",
    "UPDATE wh.items SET day = day + 1 WHERE id > 1000",
    "UPDATE wh.items SET day = NULL, price = (SELECT max(price) FROM wh.items) WHERE category = 1",
    f"UPDATE wh.items SET label = source.label FROM {SOURCE} WHERE items.id = source.id",
    f"UPDATE wh.items SET label = source.label FROM {REPEATING_SOURCE} WHERE items.id = source.id",
    "WITH few AS MATERIALIZED (FROM wh.items WHERE id < 5) UPDATE wh.items SET price = 0 FROM few a, few b "
    "WHERE items.id = a.id + 10 AND a.id = b.id",
    f"{MERGE} WHEN MATCHED THEN UPDATE SET label = source.label WHEN NOT MATCHED THEN INSERT BY NAME",
    f"{MERGE} WHEN NOT MATCHED THEN INSERT (label) VALUES (source.label)",
    f"{MERGE} WHEN MATCHED AND source.label IS NULL THEN DELETE WHEN MATCHED THEN UPDATE BY NAME",
    f"{MERGE} WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED BY SOURCE AND category = 0 THEN DELETE "
    "WHEN NOT MATCHED BY SOURCE AND category = 1 THEN UPDATE SET price = 0 WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
    f"{MERGE} WHEN MATCHED AND items.id > 500 THEN ERROR WHEN MATCHED THEN INSERT (id) VALUES (-items.id)",
    f"MERGE INTO wh.items USING {REPEATING_SOURCE} USING (id) WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED "
    f"THEN INSERT BY NAME",
    "MERGE INTO wh.items USING (SELECT * REPLACE (id + 90 AS id) FROM wh.items) source USING (id) "
    "WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT",
]


@pytest.mark.parametrize("statement", STATEMENTS)
def test_statement_changes_the_rows_that_it_does_in_duckdb(mirror, statement):
    mirror.run_statements(statement)
    mirror.compare_tables("items")


def test_changes_accumulate_in_a_partitioned_table(small_cluster, mirror):
    mirror.run_statements(
        "CREATE TABLE wh.sorted AS FROM wh.items LIMIT 0",
        "ALTER TABLE wh.sorted SET PARTITIONED BY (day)",
        "ALTER TABLE wh.sorted SET SORTED BY (category)",
        "INSERT INTO wh.sorted FROM wh.items",
    )
    for statement in STATEMENTS[4:-1]:  # The last one needs distinct ids.
        mirror.run_statements(statement.replace("wh.items", "wh.sorted").replace("items.", "sorted."))
        mirror.compare_tables("sorted")
        mirror.run_statements("INSERT INTO wh.sorted FROM wh.items ANTI JOIN wh.sorted USING (id)")
    small_cluster.run_command("compact", "sorted")
    mirror.compare_tables("sorted")


def test_deletion_by_a_local_file_and_a_client_only_function(mirror, tmp_path):
    path = tmp_path / "erase.csv"
    path.write_text("id\n3\n4\n4\n1000\n")
    for connection in (mirror.client, mirror.oracle):
        connection.create_function("is_odd", lambda value: value % 2 == 1, ["BIGINT"], "BOOLEAN")
    mirror.run_statements(
        f"DELETE FROM wh.items WHERE id IN (FROM '{path}')",
        "DELETE FROM wh.items WHERE is_odd(id) AND category = 2",
        "UPDATE wh.items SET label = is_odd(id) WHERE category = 3",
    )
    mirror.compare_tables("items")


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM wh.events WHERE is_odd(kind) OR id = 2",
        "UPDATE wh.events SET kind = is_odd(kind)::INTEGER",
        "MERGE INTO wh.events USING range(1) ON is_odd(kind)::BIGINT = range WHEN MATCHED THEN UPDATE SET id = -id",
        "INSERT INTO wh.events FROM wh.events WHERE is_odd(kind)",
        "CREATE OR REPLACE TABLE wh.events AS SELECT *, is_odd(kind) AS flag FROM wh.events",
    ],
)
def test_client_only_function_downloads_only_its_few_distinct_arguments(mirror, statement):
    for connection in (mirror.client, mirror.oracle):
        connection.create_function("is_odd", lambda value: value % 2 == 1, ["BIGINT"], "BOOLEAN")
    mirror.run_statements(
        "CREATE TABLE wh.events AS SELECT range AS id, range % 5 AS kind, md5(id::VARCHAR) AS code FROM range(10_000)"
    )
    mirror.client.execute(f"EXPLAIN {statement}")
    mirror.run_statements(statement)
    assert get_last_query(mirror.client)["bytes_downloaded"] < 10_000
    mirror.run_statements("SELECT count(*), sum(hash(events)) FROM wh.events")


def test_statistics_of_a_write_include_its_downloads(mirror):
    mirror.client.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    mirror.client.execute("CREATE TABLE wh.codes AS SELECT md5(range::VARCHAR) AS code FROM range(2000)")
    mirror.client.execute("UPDATE wh.codes SET code = copy_text(code)")
    assert get_last_query(mirror.client)["bytes_downloaded"] > 2000 * 16


@pytest.mark.parametrize(
    ("statement", "error"),
    [
        (f"{MERGE} WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN ERROR source.label", "Merge error condition"),
        ("UPDATE wh.items SET category = id * 1_000_000_000", "QUERY_FAILED"),
        ("DELETE FROM wh.items RETURNING id", "UNSUPPORTED"),
        ("DELETE FROM wh.items WHERE rowid = 1", "Binder Error"),
    ],
)
def test_failed_statement_changes_nothing(mirror, statement, error):
    with pytest.raises(duckdb.Error, match=error):
        mirror.client.execute(statement)
    mirror.compare_tables("items")


def test_few_deleted_rows_stay_in_their_file_and_many_do_not(small_cluster, mirror):
    mirror.run_statements(
        "CREATE TABLE wh.numbers AS SELECT range AS id FROM range(1_200_000)",
        "DELETE FROM wh.numbers WHERE id IN (0, 1_048_575, 1_048_576, 1_199_999)",
    )
    assert describe_table(small_cluster, "numbers")["deleted_row_count"] == 4
    mirror.run_statements("DELETE FROM wh.numbers WHERE id % 20 = 3", "SELECT count(*), sum(hash(id)) FROM wh.numbers")
    assert describe_table(small_cluster, "numbers")["deleted_row_count"] == 0


def test_materialized_view_follows_the_changes(small_cluster, mirror):
    query = "SELECT category, count(*) AS n, sum(price) AS total FROM {} GROUP BY category"
    create_view(small_cluster, "item_totals", query.format("items"))
    mirror.run_statements(query.format("wh.items"))
    assert "item_totals" in get_used_views(mirror.client)
    for statement in (
        "DELETE FROM wh.items WHERE id = 7",
        "BEGIN",
        "UPDATE wh.items SET price = 0 WHERE id < 9",
        "COMMIT",
    ):
        mirror.run_statements(statement, query.format("wh.items"))
