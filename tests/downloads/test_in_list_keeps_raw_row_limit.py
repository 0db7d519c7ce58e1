"""An IN list on a client-side value counts as a filter for the default limit of raw rows (docs/sql.md, B1, B5)."""

import duckdb
import pytest

PREDICATES = {
    "short_list": "WHERE copy_text(note) IN ('a', 'b')",
    "long_list": "WHERE copy_text(note) IN ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h')",
    "integer_range": "WHERE length(copy_text(note)) IN (1, 2, 3)",
    "json_each": ", json_each(attributes) entry WHERE entry.value IN ('1', '2')",
    "equality_control": "WHERE copy_text(note) = 'a'",
}


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    rows_sql = "SELECT i AS id, sha256(i::VARCHAR) AS note, to_json({'a': i}) AS attributes FROM range(100000) t(i)"
    small_cluster.create_table("parcels", rows_sql)
    return small_cluster


@pytest.mark.parametrize("predicate_name", PREDICATES)
def test_raw_download_is_refused(parcels_cluster, predicate_name):
    connection = parcels_cluster.connect().execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    with pytest.raises(duckdb.Error, match="raw rows"):
        connection.execute(f"FROM wh.parcels {PREDICATES[predicate_name]}").fetchall()


def test_distinct_on_in_merge_is_refused(parcels_cluster):
    connection = parcels_cluster.connect().execute("CREATE TABLE samples (note VARCHAR)")
    connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    source = "SELECT DISTINCT ON (copy_text(note)[1]) note FROM wh.parcels"
    with pytest.raises(duckdb.Error, match="raw rows"):
        connection.execute(f"MERGE INTO samples USING ({source}) USING (note) WHEN NOT MATCHED THEN INSERT")


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT OR IGNORE INTO samples {source}",
        "MERGE INTO samples USING ({source}) USING (note) WHEN NOT MATCHED THEN INSERT",
    ],
    ids=["upsert", "merge"],
)
def test_distinct_on_is_refused_for_target_with_key(parcels_cluster, sql):
    connection = parcels_cluster.connect().execute("CREATE TABLE samples (note VARCHAR PRIMARY KEY)")
    connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    with pytest.raises(duckdb.Error, match="raw rows"):
        connection.execute(sql.format(source="SELECT DISTINCT ON (copy_text(note)[1]) note FROM wh.parcels"))


def test_upsert_with_two_keys_is_not_refused(parcels_cluster):
    connection = parcels_cluster.connect().execute("CREATE TABLE samples (id BIGINT PRIMARY KEY, note VARCHAR UNIQUE)")
    connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    sql = "INSERT OR IGNORE INTO samples SELECT id, copy_text(note) FROM wh.parcels"
    assert connection.execute(sql).fetchall() == [(100_000,)]


def test_distinct_on_is_refused_in_upsert_with_conflict_target(parcels_cluster):
    connection = parcels_cluster.connect().execute("CREATE TABLE samples (code TEXT PRIMARY KEY, note TEXT UNIQUE)")
    connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    source = "SELECT DISTINCT ON (code) copy_text(note)[1] AS code, note FROM wh.parcels"
    with pytest.raises(duckdb.Error, match="raw rows"):
        connection.execute(f"INSERT INTO samples {source} ON CONFLICT (code) DO NOTHING")


@pytest.mark.parametrize("definition", ['"select" VARCHAR PRIMARY KEY', "note VARCHAR COLLATE nocase PRIMARY KEY"])
def test_upsert_with_quoted_or_collated_key_is_not_refused(parcels_cluster, definition):
    connection = parcels_cluster.connect().execute(f"CREATE TABLE samples ({definition})")
    connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")
    sql = "INSERT OR IGNORE INTO samples SELECT copy_text(note) FROM wh.parcels"
    assert connection.execute(sql).fetchall() == [(100_000,)]
