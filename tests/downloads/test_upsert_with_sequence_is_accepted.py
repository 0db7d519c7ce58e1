"""A statement that keeps every downloaded row must not fail on the default limit of raw rows (A2, W5)."""

import duckdb
import pytest

ROW_COUNT = 100_000
OPEN_MARK = pytest.mark.xfail(reason="upsert_with_sequence_is_refused", strict=True)
SURROGATE_KEY = "surrogate_key BIGINT DEFAULT nextval('surrogate_keys'),"
INSERT_SQL = "INTO copies (id, note) SELECT id, note FROM wh.parcels"
UPSERTS = {
    "ignore": f"INSERT OR IGNORE {INSERT_SQL}",
    "replace": f"INSERT OR REPLACE {INSERT_SQL}",
    "do_update": f"INSERT {INSERT_SQL} ON CONFLICT (id) DO UPDATE SET note = excluded.note",
}


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    small_cluster.create_table("parcels", f"SELECT i AS id, sha256(i::VARCHAR) AS note FROM range({ROW_COUNT}) t(i)")
    return small_cluster


def connect_client(cluster):
    connection = cluster.connect().execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    return connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")


def check_insert(cluster, sql, first_column=SURROGATE_KEY):
    connection = connect_client(cluster).execute("CREATE SEQUENCE surrogate_keys")
    connection.execute(f"CREATE TABLE copies ({first_column} id BIGINT PRIMARY KEY, note VARCHAR)")
    assert connection.execute(sql).fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize("upsert_name", UPSERTS)
def test_upsert_with_sequence_default(parcels_cluster, upsert_name):
    check_insert(parcels_cluster, UPSERTS[upsert_name])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, word FROM wh.parcels, unnest(string_split(copy_text(note), ' ')) t(word)",
        "UNPIVOT (SELECT id, copy_text(note) AS note FROM wh.parcels) ON note",
        "FROM wh.parcels WHERE copy_text(note) <> ''",
        "SELECT id, part FROM wh.parcels, range(length(copy_text(note)) // 64) t(part)",
        "FROM wh.parcels WHERE copy_text(note) = note",
        pytest.param("FROM wh.parcels WHERE length(copy_text(note)) = 64", marks=OPEN_MARK),
        pytest.param("FROM wh.parcels, json_each(to_json([note])) WHERE value LIKE '\"%'", marks=OPEN_MARK),
    ],
    ids=["lateral_unnest", "unpivot", "filter", "lateral_range", "equality", "constant_equality", "lateral_filter"],
)
def test_result_with_every_downloaded_row(parcels_cluster, sql):
    assert len(connect_client(parcels_cluster).execute(sql).fetchall()) == ROW_COUNT


@pytest.mark.parametrize("upsert_name", UPSERTS)
def test_upsert_without_sequence_control(parcels_cluster, upsert_name):
    check_insert(parcels_cluster, UPSERTS[upsert_name], first_column="")


def test_plain_insert_control(parcels_cluster):
    check_insert(parcels_cluster, f"INSERT {INSERT_SQL}")


def test_limit_above_streaming_window(parcels_cluster):
    sql = "SELECT id, note, row_number() OVER () FROM wh.parcels WHERE copy_text(note) > '8' LIMIT 10"
    assert len(connect_client(parcels_cluster).execute(sql).fetchall()) == 10


def test_selective_inequality_is_refused(parcels_cluster):
    with pytest.raises(duckdb.Error, match="raw rows"):
        connect_client(parcels_cluster).execute("FROM wh.parcels WHERE copy_text(note) < '0001'").fetchall()


@OPEN_MARK
def test_filter_that_keeps_only_later_rows(parcels_cluster):
    sql = "FROM wh.parcels WHERE copy_text(id::VARCHAR)::BIGINT >= 60000"
    assert len(connect_client(parcels_cluster).execute(sql).fetchall()) == ROW_COUNT - 60_000


@pytest.mark.parametrize(
    "source",
    [
        "json_each(to_json([note])) WHERE value LIKE 'x%'",
        "unnest(string_split(copy_text(note), ' ')) t(word) WHERE word > 'z'",
    ],
    ids=["json_each", "unnest"],
)
def test_selective_filter_above_lateral_join_is_refused(parcels_cluster, source):
    with pytest.raises(duckdb.Error, match="raw rows"):
        connect_client(parcels_cluster).execute(f"SELECT note FROM wh.parcels, {source}").fetchall()


@pytest.mark.parametrize(
    "source",
    [
        "LEFT JOIN (VALUES ('a', 'b')) t(code, name) ON copy_text(note) = code WHERE name LIKE 'x%' OR note > 'z'",
        pytest.param(", unnest([nullif(copy_text(note), note)]) t(word) WHERE word IS NOT NULL", marks=OPEN_MARK),
    ],
    ids=["outer_join", "missing_value"],
)
def test_other_selective_filter_above_join_is_refused(parcels_cluster, source):
    with pytest.raises(duckdb.Error, match="raw rows"):
        connect_client(parcels_cluster).execute(f"SELECT note FROM wh.parcels {source}").fetchall()
