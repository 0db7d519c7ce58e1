"""A download that a statement only stores is decoded by several threads, in parts of about 80,000 rows."""

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster
from harness.proxy import CountingProxy

ROW_COUNT = 600_000
ROWS = f"""
    SELECT i AS id, (i * 7919) % {ROW_COUNT} AS position, nullif(i % 7, 3) AS amount,
           'a long label of row ' || i AS label
    FROM range({ROW_COUNT}) source(i)"""
SORTED_ROWS = "FROM wh.events ORDER BY position"
INTERRUPTED_BYTE_COUNT = 700_000  # About half of the compressed download.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--workers", 2, "--worker-threads", 2) as cluster:
        cluster.load_query("events", ROWS, "--create", "--partition-by", "id % 3")
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect_client(threads=4) as connection:
        yield connection


def assert_rows_are_sorted(client, source):
    summary = "SELECT count(*), sum(hash(id, position, amount, label, {})) FROM {}"
    numbered_rows = f"(SELECT *, row_number() OVER () - 1 AS row_index FROM {source})"
    actual = client.execute(summary.format("row_index", numbered_rows)).fetchall()
    assert actual == client.execute(summary.format("position", f"({ROWS})")).fetchall()


@pytest.mark.parametrize("thread_count", [1, 4])
def test_table_keeps_the_order(client, thread_count):
    client.execute(f"SET threads = {thread_count}; CREATE TABLE memory.copied AS {SORTED_ROWS}")
    assert get_last_query(client)["rows_downloaded"] == ROW_COUNT
    assert_rows_are_sorted(client, "memory.copied")


@pytest.mark.parametrize("file_name", ["rows.parquet", "rows.csv"])
def test_file_keeps_the_order(client, tmp_path, file_name):
    client.execute(f"COPY ({SORTED_ROWS}) TO '{tmp_path / file_name}'")
    assert_rows_are_sorted(client, f"'{tmp_path / file_name}'")


def test_resumed_download_keeps_the_order(cluster):
    with (
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token, threads=4) as client,
    ):
        proxy.call_after_download(INTERRUPTED_BYTE_COUNT, proxy.drop_connections)
        client.execute(f"CREATE TABLE memory.copied AS {SORTED_ROWS}")
        assert proxy.bytes_downloaded > INTERRUPTED_BYTE_COUNT
        assert_rows_are_sorted(client, "memory.copied")


def test_cancelled_download_stores_nothing(cluster):
    with (
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token, threads=4) as client,
    ):
        client.execute(f"CREATE TABLE memory.copied AS {ROWS} LIMIT 0")
        proxy.call_after_download(INTERRUPTED_BYTE_COUNT, client.interrupt)
        with pytest.raises(duckdb.InterruptException):
            client.execute(f"INSERT INTO memory.copied {SORTED_ROWS}")
        client.execute(f"INSERT INTO memory.copied {SORTED_ROWS}")
        assert_rows_are_sorted(client, "memory.copied")


def test_empty_result_creates_an_empty_table(client):
    assert client.execute("CREATE TABLE memory.copied AS FROM wh.events WHERE amount * 2 = 5").fetchall() == [(0,)]


def test_sequence_numbers_follow_the_order(client):
    client.execute("CREATE SEQUENCE numbers START 1")
    client.execute("CREATE TABLE memory.copied (position INT, n INT DEFAULT nextval('numbers'))")
    client.execute("INSERT INTO memory.copied (position) SELECT position FROM wh.events ORDER BY position")
    assert client.execute("SELECT count(*) FILTER (n = position + 1) FROM memory.copied").fetchall() == [(ROW_COUNT,)]


@pytest.mark.parametrize(
    ("value", "message"), [("if(id = 599999, error('remote failure'), id)", "remote failure"), ("id - 400000", "CHECK")]
)
def test_failed_insert_stores_nothing(client, value, message):
    client.execute("CREATE TABLE memory.copied (id BIGINT CHECK (id < 100000 OR id > 200000))")
    with pytest.raises(duckdb.Error, match=message):
        client.execute(f"INSERT INTO memory.copied SELECT {value} FROM wh.events WHERE id < 100000 OR id > 200000")
    assert client.execute("SELECT count(*) FROM memory.copied").fetchall() == [(0,)]
    assert client.execute("SELECT count(amount) > 0 FROM wh.events").fetchall() == [(True,)]
