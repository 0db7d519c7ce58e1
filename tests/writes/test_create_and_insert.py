"""CREATE TABLE, INSERT and DROP TABLE have the effect and the result that they have in plain DuckDB."""

import duckdb
import pandas as pd
import pytest

from harness.cluster import get_last_query
from harness.commands import describe_table

pytestmark = pytest.mark.shares_cluster


@pytest.mark.parametrize(
    "query",
    [
        "FROM wh.items",
        "FROM wh.items WHERE false",
        "FROM wh.items WHERE id < 0",
        "SELECT category, count(*) AS n, max(label) AS label FROM wh.items GROUP BY ALL",
        "FROM wh.items ORDER BY id DESC LIMIT 5",
        "SELECT id, id FROM wh.items",
        "SELECT 1 AS one, NULL AS nothing, 'text' AS word, [1, NULL] AS list, {'a': -0.0::DOUBLE} AS nested, "
        "MAP {1: 'x'} AS map",
        "SELECT i.id, v.tag FROM wh.items i JOIN (VALUES (1, 'a'), (2, 'b'), (2, NULL)) v(id, tag) USING (id)",
        "SELECT id FROM wh.items UNION ALL SELECT range FROM range(5)",
        "SELECT id + 1 AS n FROM (FROM wh.items UNION ALL (FROM wh.items LIMIT 0) UNION ALL BY NAME SELECT 7 AS id)",
        " UNION ALL ".join(f"SELECT label, {index} AS n FROM wh.items WHERE id = {index}" for index in range(34)),
        "WITH few AS MATERIALIZED (FROM wh.items WHERE id < 9) SELECT a.id, b.label FROM few a JOIN few b USING "
        "(category)",
        "WITH keys AS MATERIALIZED (FROM range(9)) SELECT id FROM wh.items, keys a, keys b WHERE id = a.range + "
        "b.range",
        "SELECT '{\"a\": 1}'::JSON AS document, uuid '00000000-0000-0000-0000-000000000001' AS key, 'a'::BLOB AS bytes",
    ],
)
def test_create_table_as_stores_the_result(mirror, query):
    mirror.run_statements(f"CREATE TABLE wh.result AS {query}")
    mirror.compare_tables("result")


def test_create_table_as_pivot(mirror):
    for connection in (mirror.client, mirror.oracle):
        connection.execute("CREATE TABLE wh.result AS PIVOT wh.items ON day USING max(id) GROUP BY category")
    mirror.compare_tables("result")


def test_create_table_as_converts_types_that_segments_lack(mirror):
    mirror.client.execute(
        "CREATE TABLE wh.result AS SELECT sum(id) AS total, 'b'::ENUM('a', 'b') AS choice, "
        "TIMESTAMP_S '2025-01-02 03:04:05' AS time, [1, 2]::INTEGER[2] AS pair FROM wh.items"
    )
    types = mirror.client.execute("SELECT column_type FROM (DESCRIBE wh.result)").fetchall()
    assert types == [("DECIMAL(38,0)",), ("VARCHAR",), ("TIMESTAMP",), ("INTEGER[]",)]
    row = mirror.client.execute("SELECT COLUMNS(*)::VARCHAR FROM wh.result").fetchall()
    assert row == [("4950", "b", "2025-01-02 03:04:05", "[1, 2]")]


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO wh.items VALUES (200, 1, 'a', '2025-02-01', 1.5), (201, NULL, DEFAULT, NULL, 2.345)",
        "INSERT INTO wh.items (label, id) VALUES ('b', 200)",
        "INSERT INTO wh.items DEFAULT VALUES",
        "INSERT INTO wh.items FROM wh.items",
        "INSERT INTO wh.items BY NAME SELECT price * 2 AS price, id + 100 AS id FROM wh.items WHERE category = 3",
        "INSERT INTO wh.items (id) FROM range(0)",
        "INSERT INTO wh.items (id) FROM range(5000)",
        "WITH few AS MATERIALIZED (FROM wh.items WHERE id < 3) INSERT INTO wh.items SELECT a.* FROM few a, few b",
        "INSERT INTO wh.items (id, label) SELECT max(id), arg_max(label, id) FROM wh.items",
    ],
)
def test_insert_appends_rows(mirror, statement):
    mirror.run_statements(statement)
    mirror.compare_tables("items")


def test_insert_from_files_frames_and_parameters(mirror, tmp_path):
    path = tmp_path / "items.csv"
    path.write_text("id,category,label,day,price\n300,1,from a file,2025-03-01,2.5\n")
    frame = pd.DataFrame({"id": [400, 401], "label": pd.Categorical(["a", None])})
    for connection in (mirror.client, mirror.oracle):
        connection.register("frame", frame)
        connection.executemany("INSERT INTO wh.items (id, label) VALUES (?, ?)", [(500, "x"), (501, None)])
        connection.sql("FROM wh.items WHERE id = 1").insert_into("wh.main.items")
        connection.execute("PREPARE add AS INSERT INTO wh.items (id) VALUES ($1); EXECUTE add(600); EXECUTE add(601)")
    mirror.run_statements(
        f"INSERT INTO wh.items FROM '{path}'", f"COPY wh.items FROM '{path}'", "INSERT INTO wh.items BY NAME FROM frame"
    )
    mirror.compare_tables("items")


def test_client_only_function_is_applied_before_the_write(mirror):
    for connection in (mirror.client, mirror.oracle):
        connection.create_function("twice", lambda value: 2 * value, ["BIGINT"], "BIGINT")
    mirror.run_statements("CREATE TABLE wh.result AS SELECT twice(id) AS id, label FROM wh.items")
    mirror.compare_tables("result")


def test_conditions_of_create_and_drop(mirror):
    mirror.run_statements(
        "CREATE TABLE IF NOT EXISTS wh.items (other INTEGER)",
        "CREATE TABLE IF NOT EXISTS wh.empty (id INTEGER, tags VARCHAR[])",
        "DROP TABLE IF EXISTS wh.absent",
    )
    assert mirror.client.execute("CREATE TABLE IF NOT EXISTS wh.items AS SELECT 1").fetchall() == [(0,)]
    mirror.compare_tables("items", "empty")
    mirror.run_statements(
        "CREATE OR REPLACE TABLE wh.items AS SELECT id * 2 AS even FROM wh.items", "DROP TABLE wh.empty"
    )
    mirror.compare_tables("items")
    with pytest.raises(duckdb.CatalogException):
        mirror.client.execute("FROM wh.empty")


@pytest.mark.parametrize(
    ("statement", "error"),
    [
        ("CREATE TABLE wh.ITEMS (id INTEGER)", "INVALID_ARGUMENT"),
        ("CREATE TABLE wh.items AS SELECT 1", "INVALID_ARGUMENT"),
        ("CREATE TABLE wh.other (id INTEGER PRIMARY KEY)", "UNSUPPORTED"),
        ("CREATE TABLE wh.other (id INTEGER NOT NULL)", "UNSUPPORTED"),
        ("CREATE TABLE wh.other (id INTEGER DEFAULT 1)", "UNSUPPORTED"),
        ("CREATE TABLE wh.other (id INTEGER, twice AS (2 * id))", "UNSUPPORTED"),
        ("CREATE TABLE wh.other (id HUGEINT)", "UNSUPPORTED"),
        ("CREATE TABLE wh.other AS SELECT INTERVAL 1 DAY", "UNSUPPORTED"),
        ("CREATE OR REPLACE TABLE wh.items AS SELECT label::INTEGER FROM wh.items", "QUERY_FAILED"),
        ("INSERT INTO wh.items (category) SELECT id * 1_000_000_000 FROM wh.items", "QUERY_FAILED"),
        ("INSERT INTO wh.items (id) VALUES (1) RETURNING id", "UNSUPPORTED"),
        ("CREATE TABLE t AS SELECT 1; COPY FROM DATABASE memory TO wh", "UNSUPPORTED"),
        ("SET search_path = 'memory,wh'; DROP TABLE IF EXISTS items", "UNSUPPORTED"),
        ("INSERT OR REPLACE INTO wh.items (id) VALUES (1)", "Binder Error"),
        (
            "SET splitplan_max_input_bytes = 1000; INSERT INTO wh.items (id) SELECT hash(range) >> 1 FROM range(9000)",
            "LIMIT_EXCEEDED",
        ),
        ("PRAGMA disable_optimizer; INSERT INTO wh.items (id) VALUES (1)", "UNSUPPORTED"),
    ],
)
def test_refused_write_changes_nothing(mirror, statement, error):
    snapshots = mirror.client.execute("FROM splitplan_snapshots('wh')").fetchall()
    with pytest.raises(duckdb.Error, match=error):
        mirror.client.execute(statement)
    assert mirror.client.execute("PRAGMA enable_optimizer; FROM splitplan_snapshots('wh')").fetchall() == snapshots


def test_insert_follows_a_schema_change_by_another_client(mirror, other_client):
    mirror.run_statements("PREPARE add AS INSERT INTO wh.items (id) VALUES (200)", "EXECUTE add")
    for connection in (other_client, mirror.oracle):
        connection.execute("CREATE OR REPLACE TABLE wh.items AS SELECT label, id FROM wh.items")
    mirror.run_statements("EXECUTE add", "INSERT INTO wh.items VALUES ('last', 201)")
    mirror.compare_tables("items")


def test_rows_are_stored_in_the_layout_of_their_table(small_cluster, mirror):
    mirror.run_statements(
        "CREATE TABLE wh.sorted (id BIGINT, day DATE, value DOUBLE)",
        "ALTER TABLE wh.sorted SET PARTITIONED BY (day)",
        "ALTER TABLE wh.sorted SET SORTED BY (value, id)",
        "INSERT INTO wh.sorted SELECT id, nullif(day, '2025-01-02'), -(category::DOUBLE) FROM wh.items ORDER BY label",
    )
    description = describe_table(small_cluster, "sorted")
    partitions = {entry["value"]: entry["run_count"] for entry in description["partitions"]}
    assert partitions == {"2025-01-01": 1, "2025-01-03": 1, "NULL": 1}
    mirror.run_statements("INSERT INTO wh.sorted FROM wh.sorted")
    small_cluster.run_command("compact", "sorted")  # A merge fails on a run that is not sorted.
    mirror.run_statements("SELECT *, signbit(value) FROM wh.sorted")


def test_cluster_key_is_sorted_by_bytes_under_any_collation(small_cluster, mirror):
    mirror.run_statements(
        "SET default_collation = 'nocase'",
        "ALTER TABLE wh.items SET SORTED BY (label)",
        "INSERT INTO wh.items (label) SELECT if(id % 2 = 0, upper(label), label) FROM wh.items",
        "UPDATE wh.items SET id = 0 WHERE label = 'Item 4'",
        "RESET default_collation",
    )
    small_cluster.run_command("compact", "items")
    mirror.compare_tables("items")


def test_partition_values_are_computed_in_utc(small_cluster, mirror):
    mirror.client.execute(
        "CREATE TABLE wh.events (time TIMESTAMPTZ); ALTER TABLE wh.events SET PARTITIONED BY (time::DATE);"
        "SET TimeZone = 'Asia/Tokyo'; INSERT INTO wh.events VALUES ('2025-01-02 03:00'); INSERT INTO wh.events "
        "FROM wh.events"
    )
    assert [entry["value"] for entry in describe_table(small_cluster, "events")["partitions"]] == ["2025-01-01"]
    with pytest.raises(duckdb.Error, match=r"UNSUPPORTED.*SET TimeZone"):
        mirror.client.execute("INSERT INTO wh.events SELECT day FROM wh.items")


def test_too_many_partitions_are_refused(mirror):
    mirror.client.execute("CREATE TABLE wh.wide (id BIGINT); ALTER TABLE wh.wide SET PARTITIONED BY (id)")
    with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
        mirror.client.execute("INSERT INTO wh.wide FROM range(10_001)")


def test_large_copy_stays_in_the_cluster(small_cluster, mirror):
    client = mirror.client
    client.execute("CREATE TABLE wh.numbers AS SELECT range AS id, hash(range) % 1000 AS key FROM range(4_200_000)")
    client.execute("CREATE TABLE wh.sorted AS FROM wh.numbers LIMIT 0; ALTER TABLE wh.sorted SET SORTED BY (key)")
    assert client.execute("INSERT INTO wh.sorted FROM wh.numbers").fetchall() == [(4_200_000,)]
    statistics = get_last_query(client)
    assert statistics["bytes_downloaded"] + statistics["bytes_uploaded"] < 64 * 1024
    (partition,) = describe_table(small_cluster, "sorted")["partitions"]
    assert partition["run_count"] == 1 < partition["segment_count"]
    totals = "SELECT count(*), sum(hash(id, key)) FROM wh.{}"
    assert client.execute(totals.format("sorted")).fetchall() == client.execute(totals.format("numbers")).fetchall()


def test_shell_writes_without_an_earlier_query(small_cluster, mirror):
    for statement in (
        "CREATE TABLE wh.notes (id INTEGER)",
        "INSERT INTO wh.notes VALUES (1), (2)",
        "DELETE FROM wh.notes WHERE id = 1",
    ):
        small_cluster.run_command("sql", "-c", statement)
    assert mirror.client.execute("FROM wh.notes").fetchall() == [(2,)]


def test_partitioning_ignores_the_collation_of_the_writer(small_cluster, mirror):
    mirror.client.execute(
        "CREATE TABLE wh.words (word VARCHAR); ALTER TABLE wh.words SET PARTITIONED BY (word = 'a');"
        "SET default_collation = 'nocase'; INSERT INTO wh.words VALUES ('a'), ('A')"
    )
    assert small_cluster.run_command("files", "words").stdout.count(".parquet") == 2
