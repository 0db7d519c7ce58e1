"""The default limit of raw rows that an operator filters or aggregates after their download."""

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query
from harness.proxy import CountingProxy
from harness.results import DOWNLOAD_ALLOWANCE_BYTES

ROW_COUNT = 100_000
MAX_RAW_DOWNLOAD_BYTES = 1 << 20
LATERAL_JOIN = "wh.parcels p, json_each(p.document) e"


@pytest.fixture(scope="module", autouse=True)
def create_table(cluster):
    sql = f"""SELECT i AS id, i % 10 AS depot, sha256(i::VARCHAR) AS note, '["' || md5(i::VARCHAR) || '"]' AS document
              FROM range({ROW_COUNT}) r(i)"""
    cluster.load_query("parcels", f"{sql} WHERE i < 10000", "--create")
    cluster.load_query("parcels", f"{sql} WHERE i >= 10000")


@pytest.fixture
def proxy(cluster):
    with CountingProxy(cluster.endpoint) as counting_proxy:
        yield counting_proxy


@pytest.fixture
def counted_client(cluster, proxy):
    with connect_warehouse(proxy.endpoint, cluster.token, threads=2) as connection:
        connection.execute("CREATE TABLE depots AS SELECT i AS depot, 'd' || i AS name FROM range(9) r(i)")
        yield connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")


@pytest.mark.parametrize(
    ("sql", "operator_name"),
    [
        ("SELECT max(copy_text(note)) FROM wh.parcels", "AGGREGATE"),
        ("SELECT id FROM wh.parcels WHERE copy_text(note) = 'x'", "FILTER"),
        ("CREATE TABLE matches AS FROM wh.parcels WHERE copy_text(note) = 'x'", "FILTER"),
        ("SELECT DISTINCT copy_text(note)[1] FROM wh.parcels", "DISTINCT"),
        ("SELECT id FROM wh.parcels ORDER BY copy_text(note) LIMIT 1", "TOP_N"),
        ("SELECT id FROM wh.parcels JOIN depots ON copy_text(note) = name", "JOIN"),
        ("FROM depots WHERE name IN (SELECT copy_text(note) FROM wh.parcels)", "JOIN"),
        ("SELECT copy_text(note) FROM wh.parcels INTERSECT SELECT name FROM depots", "INTERSECT"),
        ("SELECT id FROM wh.parcels QUALIFY row_number() OVER (ORDER BY copy_text(note)) = 1", "FILTER"),
        ("WITH c AS MATERIALIZED (SELECT copy_text(note) AS t FROM wh.parcels) SELECT max(t) FROM c", "AGGREGATE"),
        (f"SELECT p.id FROM {LATERAL_JOIN} WHERE e.value = '1'", "(FILTER|JOIN)"),
        (f"SELECT max(e.value) FROM {LATERAL_JOIN}", "AGGREGATE"),
        (f"SELECT p.id FROM {LATERAL_JOIN} WHERE e.value LIKE 'x%'", "(FILTER|JOIN)"),
        ("SELECT p.id FROM wh.parcels p LEFT JOIN json_each(p.document) e ON true WHERE e.value IS NULL", "FILTER"),
        ("SELECT id FROM wh.parcels QUALIFY row_number() OVER (ORDER BY copy_text(note)) <= 3", "FILTER"),
        ("SELECT id FROM wh.parcels QUALIFY lag(copy_text(note)) OVER () > 'z'", "FILTER"),
    ],
)
def test_reduced_raw_rows_need_the_setting(counted_client, proxy, sql, operator_name):
    with pytest.raises(duckdb.Error, match=rf"DOWNLOAD_LIMIT_EXCEEDED.*raw rows for \w*{operator_name}.*because \w+"):
        counted_client.execute(sql).fetchall()
    assert proxy.bytes_downloaded <= DOWNLOAD_ALLOWANCE_BYTES
    counted_client.execute("SET splitplan_max_download_bytes = 1_000_000_000").execute(sql).fetchall()
    assert get_last_query(counted_client)["rows_downloaded"] == ROW_COUNT


@pytest.mark.parametrize(
    ("sql", "row_count"),
    [
        ("SELECT copy_text(note) FROM wh.parcels", ROW_COUNT),
        ("SELECT copy_text(note) FROM wh.parcels ORDER BY 1", ROW_COUNT),
        ("SELECT copy_text(note) FROM wh.parcels LIMIT 90000", 90_000),
        ("SELECT copy_text(note), name FROM wh.parcels JOIN depots USING (depot)", 90_000),
        ("SELECT name FROM wh.parcels LEFT JOIN depots ON copy_text(note) = name", ROW_COUNT),
        ("SELECT note FROM wh.parcels UNION SELECT name FROM depots", ROW_COUNT + 9),
        (f"SELECT e.value FROM {LATERAL_JOIN}", ROW_COUNT),
        (f"SELECT e.value FROM {LATERAL_JOIN} WHERE p.id >= 10000", 90_000),
        (f"SELECT e.value FROM {LATERAL_JOIN} WHERE p.depot <> 0 AND e.value IS NOT NULL", 90_000),
        ("SELECT word FROM wh.parcels, unnest(string_split(copy_text(note), ' ')) t(word) WHERE word <> ''", ROW_COUNT),
        ("UNPIVOT (SELECT id, lag(copy_text(note)) OVER (ORDER BY id) AS note FROM wh.parcels) ON note", ROW_COUNT - 1),
        ("SELECT note, rank() OVER (ORDER BY note) FROM wh.parcels WHERE copy_text(note) NOT LIKE 'x%'", ROW_COUNT),
        (f"SELECT e.value, name FROM (SELECT depot, e.value FROM {LATERAL_JOIN}) e JOIN depots USING (depot)", 90_000),
        ("SELECT max(copy_text(note)) FROM (SELECT DISTINCT note FROM wh.parcels)", 1),
        ("SELECT note FROM wh.parcels WHERE copy_text(note) < '8' LIMIT 10", 10),
        (
            "SELECT note FROM wh.parcels UNION ALL SELECT max(copy_text(note)) FROM wh.parcels WHERE id < 9",
            ROW_COUNT + 1,
        ),
        (
            "SELECT max(copy_text(note)) FROM wh.parcels WHERE id < 9 UNION ALL SELECT note FROM wh.parcels",
            ROW_COUNT + 1,
        ),
        ("SELECT note, (SELECT max(copy_text(note)) FROM wh.parcels WHERE id < 9) FROM wh.parcels", ROW_COUNT),
    ],
)
def test_other_large_downloads_need_no_setting(counted_client, sql, row_count):
    assert len(counted_client.execute(sql).fetchall()) == row_count


def test_small_raw_download_needs_no_setting(counted_client, proxy):
    sql = "SELECT count(copy_text(note)) FROM wh.parcels WHERE id < 15000"
    assert counted_client.execute(sql).fetchall() == [(15_000,)]
    assert proxy.bytes_downloaded > MAX_RAW_DOWNLOAD_BYTES / 4


def test_limit_that_finds_no_rows_stops_reading(counted_client):
    with pytest.raises(duckdb.Error, match=r"DOWNLOAD_LIMIT_EXCEEDED.*raw rows"):
        counted_client.execute("FROM wh.parcels WHERE copy_text(note) = 'x' LIMIT 1").fetchall()


def test_prepared_statement_follows_the_setting(counted_client):
    counted_client.execute("PREPARE longest AS SELECT max(length(copy_text(note))) FROM wh.parcels")
    counted_client.execute("SET splitplan_max_download_bytes = 1_000_000_000")
    assert counted_client.execute("EXECUTE longest").fetchall() == [(64,)]
    with pytest.raises(duckdb.Error, match="raw rows"):
        counted_client.execute("RESET splitplan_max_download_bytes").execute("EXECUTE longest").fetchall()


@pytest.mark.parametrize(
    "sql",
    [
        "FROM wh.parcels WHERE copy_text(note) > 'z'",
        "FROM wh.parcels WHERE copy_text(note) <> note ORDER BY id",
        "FROM wh.parcels WHERE copy_text(note) = document",
        "FROM wh.parcels WHERE copy_text(note) IS NULL LIMIT 1",
        "FROM wh.parcels WHERE length(copy_text(note)) NOT IN (1, 2, 4, 8, 16, 32, 64, 128)",
        "SELECT unnest(regexp_extract_all(copy_text(note), 'z')) FROM wh.parcels",
        "CREATE TABLE matches AS FROM wh.parcels WHERE copy_text(note) LIKE '000%'",
    ],
)
def test_discarded_raw_rows_need_the_setting(counted_client, sql):
    with pytest.raises(duckdb.Error, match=r"DOWNLOAD_LIMIT_EXCEEDED.*raw rows for FILTER"):
        counted_client.execute(sql).fetchall()
    counted_client.execute("SET splitplan_max_download_bytes = 1_000_000_000").execute(sql).fetchall()
    assert get_last_query(counted_client)["rows_downloaded"] == ROW_COUNT


def test_filter_that_keeps_two_percent_needs_no_setting(counted_client):
    sql = "SELECT id FROM wh.parcels WHERE id % 50 < length(copy_text(note)) - 63"
    assert len(counted_client.execute(sql).fetchall()) == ROW_COUNT // 50


@pytest.mark.parametrize("column", ["body", "{'parts': [body, NULL]}"])
def test_filter_that_keeps_few_wide_rows_needs_no_setting(cluster, counted_client, column):
    table_name = f"attachments_{len(column)}"
    sql = f"""SELECT {column} AS content FROM (
                  SELECT array_to_string([md5(i || '-' || j) FOR j IN range(if(i % 500 = 0, 1000, 0))], '') AS body
                  FROM range({ROW_COUNT}) r(i))"""
    cluster.load_query(table_name, sql, "--create")
    sql = f"FROM wh.{table_name} WHERE length(copy_text(content::VARCHAR)) > 100"
    assert len(counted_client.execute(sql).fetchall()) == ROW_COUNT // 500


def test_each_execution_counts_its_own_kept_rows(counted_client):
    replacements = []
    counted_client.create_function(
        "replace_text", lambda text: replacements[0] if replacements else text, ["VARCHAR"], "VARCHAR"
    )
    counted_client.execute("PREPARE nonempty AS SELECT id FROM wh.parcels WHERE replace_text(note) <> ''")
    for _ in range(2):
        assert len(counted_client.execute("EXECUTE nonempty").fetchall()) == ROW_COUNT
        replacements.append("")
        with pytest.raises(duckdb.Error, match="raw rows"):
            counted_client.execute("EXECUTE nonempty").fetchall()
        replacements.clear()


def test_discarding_filter_stops_the_download(cluster, counted_client, proxy):
    cluster.load_query("digests", "SELECT sha256(i::VARCHAR) AS note FROM range(2000000) r(i)", "--create")
    with pytest.raises(duckdb.Error, match="raw rows"):
        counted_client.execute("FROM wh.digests WHERE copy_text(note) > 'z'").fetchall()
    assert proxy.bytes_downloaded < 32 * MAX_RAW_DOWNLOAD_BYTES  # Half of the table.
