"""How a session assigns its concurrent queries to connections."""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until
from harness.proxy import CountingProxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--coordinators", 2, "--workers", 1, "--worker-threads", 2)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        running_cluster.load_query("facts", "SELECT hash(range) AS id FROM range(100000)", "--create")
        yield running_cluster


def test_query_is_not_queued_behind_a_large_upload(cluster):
    is_upload_blocked, is_upload_released = threading.Event(), threading.Event()

    def block_upload():
        is_upload_blocked.set()
        is_upload_released.wait(60)

    upload_sql = "SELECT count(*) FROM wh.facts JOIN (SELECT hash(range) AS id FROM range(300000)) USING (id)"
    with (
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token) as connection,
        ThreadPoolExecutor() as executor,
    ):
        proxy.call_after_upload(100000, block_upload)
        upload_result = executor.submit(connection.cursor().execute, upload_sql)
        assert is_upload_blocked.wait(60)
        assert connection.execute("SELECT count(*) FROM wh.facts").fetchall() == [(100000,)]
        is_upload_released.set()
        assert get_last_query(connection)["retry_count"] == 0
        assert upload_result.result().fetchall() == [(100000,)]


def test_concurrent_large_uploads_give_right_results_without_retries(cluster):
    row_counts = [300000, 300001, 300000, 300002, 300001]
    sql = "SELECT count(*) FROM wh.facts RIGHT JOIN (SELECT hash(range) AS id FROM range({})) USING (id)"
    with (
        CountingProxy(cluster.endpoint, upload_bits_per_second=40e6) as proxy,
        connect_warehouse(proxy.endpoint, cluster.create_token("uploader"), threads=1) as connection,
        ThreadPoolExecutor(len(row_counts)) as executor,
    ):

        def run_query(cursor, row_count):
            return cursor.execute(sql.format(row_count)).fetchall(), get_last_query(cursor)["retry_count"]

        results = executor.map(run_query, [connection.cursor() for _ in row_counts], row_counts)
        assert list(results) == [([(row_count,)], 0) for row_count in row_counts]


def test_only_concurrent_queries_open_further_connections(cluster):
    with (
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token, threads=1) as connection,
    ):
        for cursor in [connection.cursor() for _ in range(8)]:
            cursor.execute("SELECT count(*) FROM wh.facts").fetchall()
        assert len(proxy.uploaded_streams) == 1


def test_concurrent_queries_are_spread_over_coordinators(cluster):
    cluster.wait_until_idle()
    with cluster.connect_client(threads=1) as connection, ThreadPoolExecutor(8) as executor:

        def count_queries_by_coordinator():
            return Counter(connection.execute("SELECT coordinator FROM splitplan_queries()").fetchall())

        cursors = [connection.cursor() for _ in range(8)]
        sql = "SELECT max(hash(a.id, b.id, range)) FROM wh.facts a, wh.facts b, range(1000)"
        results = [executor.submit(cursor.execute, sql) for cursor in cursors]
        try:
            wait_until(lambda: count_queries_by_coordinator().total() == 8)
            assert list(count_queries_by_coordinator().values()) == [4, 4]
        finally:
            for cursor in cursors:
                cursor.interrupt()
        assert all(isinstance(result.exception(), duckdb.InterruptException) for result in results)
