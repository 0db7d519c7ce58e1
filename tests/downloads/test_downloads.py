"""The download guard, backpressure and LIMIT, counted on the client's socket."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until
from harness.proxy import CountingProxy
from harness.results import DOWNLOAD_ALLOWANCE_BYTES, compute_download_bound, fetch_result

ROW_COUNT = 4_000_000
INCOMPRESSIBLE_BYTES = ROW_COUNT * 32
ALLOWANCE_BYTES_PER_MINUTE = 1536


@pytest.fixture(scope="module", autouse=True)
def create_table(cluster):
    sql = f"SELECT i AS id, 'key-' || hash(i) % 1000 AS key, sha256(i::VARCHAR) AS digest FROM range({ROW_COUNT}) r(i)"
    cluster.load_query("documents", sql, "--create")


@pytest.fixture
def proxy(cluster):
    with CountingProxy(cluster.endpoint) as counting_proxy:
        yield counting_proxy


@pytest.fixture
def counted_client(cluster, proxy):
    with connect_warehouse(proxy.endpoint, cluster.token, threads=4) as connection:
        connection.execute(
            "CREATE TABLE labels AS SELECT 'key-' || i AS key, 'label-' || i AS label FROM range(500) r(i)"
        )
        yield connection.create_function("get_length", lambda text: len(text), ["VARCHAR"], "BIGINT")


@pytest.mark.parametrize("limit_bytes", [10_000, 3_000_000])
@pytest.mark.parametrize(
    "sql",
    [
        "FROM wh.documents",
        "CREATE TABLE copied AS FROM wh.documents JOIN labels USING (key) ORDER BY digest",
        "SELECT sum(get_length(digest)) FROM wh.documents",
    ],
)
def test_guard_stops_the_download_at_its_limit(cluster, counted_client, proxy, sql, limit_bytes):
    counted_client.execute(f"SET splitplan_max_download_bytes = {limit_bytes}")
    with pytest.raises(duckdb.Error, match="DOWNLOAD_LIMIT_EXCEEDED"):
        counted_client.execute(sql).fetchall()
    cluster.wait_until_idle()
    assert proxy.bytes_downloaded <= limit_bytes + DOWNLOAD_ALLOWANCE_BYTES
    assert counted_client.execute("SHOW TABLES").fetchall() == [("labels",)]
    assert counted_client.execute("SELECT count(*) FROM wh.documents").fetchall() == [(ROW_COUNT,)]


def test_whole_table_above_the_limit_is_refused_before_any_row(counted_client, proxy):
    counted_client.execute(f"SET splitplan_max_download_bytes = {INCOMPRESSIBLE_BYTES // 3}")
    with pytest.raises(duckdb.Error, match="DOWNLOAD_LIMIT_EXCEEDED"):
        counted_client.execute("FROM wh.documents").fetchall()
    assert proxy.bytes_downloaded <= DOWNLOAD_ALLOWANCE_BYTES
    assert counted_client.execute("SELECT key FROM wh.documents").fetchone()


@pytest.mark.parametrize("cluster_limit_bytes", [0, 1_000_000])
def test_limit_applies_to_the_sum_of_a_statements_downloads(tmp_path, cluster_limit_bytes):
    settings_path = tmp_path / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": {"max_download_bytes": cluster_limit_bytes}}))
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--settings", settings_path) as small_cluster:
        small_cluster.load_query(
            "hashes", "SELECT range % 4 AS part, hash(range) AS value FROM range(200000)", "--create"
        )
        branch = "SELECT max(get_parity(value)) FROM wh.hashes WHERE part = {}"  # Downloads 400 kB.
        with small_cluster.connect_client() as client:
            client.create_function("get_parity", lambda value: value % 2, ["UBIGINT"], "BIGINT")
            client.execute(f"SET splitplan_max_download_bytes = {1_000_000 - cluster_limit_bytes}")
            for _ in range(2):
                assert client.execute(" UNION ALL ".join(map(branch.format, range(2)))).fetchall() == [(1,), (1,)]
            with pytest.raises(duckdb.Error, match="DOWNLOAD_LIMIT_EXCEEDED"):
                client.execute(" UNION ALL ".join(map(branch.format, range(4)))).fetchall()


def test_download_pauses_with_the_reader_and_then_delivers_each_row_once(counted_client, proxy):
    def is_download_paused():
        previous_bytes = proxy.bytes_downloaded
        time.sleep(1)
        return proxy.bytes_downloaded == previous_bytes

    ids = [counted_client.execute("SELECT id, digest FROM wh.documents").fetchone()[0]]
    wait_until(is_download_paused)
    assert proxy.bytes_downloaded < INCOMPRESSIBLE_BYTES / 3
    while rows := counted_client.fetchmany(100_000):
        ids += [row[0] for row in rows]
    assert sorted(ids) == list(range(ROW_COUNT))


def test_abandoned_result_ends_the_remote_query(cluster, counted_client, proxy):
    assert counted_client.execute("FROM wh.documents").fetchone()
    counted_client.execute("SELECT 1").fetchall()
    cluster.wait_until_idle()
    assert proxy.bytes_downloaded < INCOMPRESSIBLE_BYTES / 3


@pytest.mark.parametrize(
    "sql",
    [
        "FROM wh.documents LIMIT 10",
        "FROM wh.documents WHERE digest LIKE '%abc%' LIMIT 10",
        "FROM wh.documents LIMIT 10 OFFSET 20000",
        "FROM wh.documents JOIN labels USING (key) LIMIT 10",
        "FROM wh.documents LEFT JOIN labels USING (key) LIMIT 10",
        "FROM labels LEFT JOIN wh.documents USING (key) LIMIT 10",
        "FROM wh.documents WHERE key NOT IN (SELECT key FROM labels) LIMIT 10",
        "SELECT digest FROM wh.documents UNION ALL SELECT key FROM wh.documents LIMIT 10",
        "SELECT digest, get_length(digest) FROM wh.documents LIMIT 10",
        "FROM labels WHERE EXISTS (FROM wh.documents WHERE digest LIKE 'a%') LIMIT 10",
    ],
)
def test_limit_stops_remote_work_early(counted_client, proxy, sql):
    result = fetch_result(counted_client, sql)
    assert len(result.rows) == 10
    assert proxy.bytes_downloaded <= compute_download_bound(result)
    # The stage widens only when a task ends below the limit, so the count does not depend on timing.
    assert 0 < get_last_query(counted_client)["rows_scanned"] < ROW_COUNT / 20


def test_keepalives_of_a_silent_query_are_within_the_promised_rate(cluster, client, counted_client, proxy):
    def measure_download_rate():
        start_time = time.monotonic()
        proxy.reset_counters()
        time.sleep(16)  # Each pin is renewed every 15 s.
        return proxy.bytes_downloaded / (time.monotonic() - start_time)

    version = cluster.load_query("numbers", "SELECT hash(range) AS id FROM range(100000)", "--create")["snapshot_id"]
    sql = f"""SELECT max(hash(a.id, b.id, range))
              FROM wh.numbers a, wh.numbers b AT (VERSION => {version}), range(1000)"""
    counted_client.execute("BEGIN")
    cluster.wait_until_idle()
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(counted_client.execute, sql)
        try:
            wait_until(lambda: client.execute("FROM splitplan_queries() WHERE completed_task_count > 0").fetchall())
            # The query has both kinds of pin. The first intervals can include the call's headers and progress messages.
            wait_until(lambda: 0 < measure_download_rate() <= ALLOWANCE_BYTES_PER_MINUTE / 60, timeout_seconds=120)
        finally:
            counted_client.interrupt()
        assert isinstance(result.exception(), duckdb.InterruptException)
