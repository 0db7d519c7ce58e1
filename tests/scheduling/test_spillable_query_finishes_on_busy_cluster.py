"""I1, I3: a query that succeeds on an idle cluster does not fail with LIMIT_EXCEEDED because another user keeps it
busy.
"""

import contextlib
import threading
import time

import duckdb
import pytest

from harness.cluster import manage_clusters
from harness.commands import create_token

QUERY = (
    "SELECT count(*) FROM (SELECT parcel, legs FROM wh.scans EXCEPT SELECT parcel, legs FROM wh.scans WHERE depot < 9)"
)
# It needs CPU time and almost no memory.
OTHER_QUERY = "SELECT sum(levenshtein(parcel, reverse(parcel))) FROM wh.scans WHERE id < 300000"


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start_cluster:
        cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", "512MiB")
        columns = "i AS id, (i % 37)::INTEGER AS depot, md5(i::VARCHAR) AS parcel, [i % 5, i % 1000] AS legs"
        cluster.create_table("scans", f"SELECT {columns} FROM range(1000000) t(i)")
        yield cluster


def connect_user(cluster, user):
    connection = cluster.connect(create_token(cluster, user, "reader", "scans"))
    connection.execute("SET splitplan_result_cache = false")
    return connection


def repeat_other_query(connection, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(duckdb.Error):
            connection.execute(OTHER_QUERY).fetchall()


def check_query_beside(cluster, other_session_count):
    expected_rows = cluster.connect_oracle().execute(QUERY).fetchall()
    connection = connect_user(cluster, "first")
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=repeat_other_query, args=(connect_user(cluster, "second"), stop_event))
        for _ in range(other_session_count)
    ]
    for thread in threads:
        thread.start()
    try:
        time.sleep(1)
        for _ in range(6):
            assert connection.execute(QUERY).fetchall() == expected_rows
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def test_query_succeeds_on_idle_cluster_control(small_cluster):
    check_query_beside(small_cluster, other_session_count=0)


def test_query_succeeds_beside_busy_user(small_cluster):
    check_query_beside(small_cluster, other_session_count=12)
