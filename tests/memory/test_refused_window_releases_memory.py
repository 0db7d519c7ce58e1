"""I1, I3: a query that fails with LIMIT_EXCEEDED returns its memory, so the worker stays within its limit."""

import time

import duckdb
import pytest

from harness.processes import MIB, get_resident_bytes, is_running, kill_processes, monitor_resident_memory

LIMIT_BYTES = 512 * MIB
QUERY_COUNT = 8


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    rows = "SELECT i AS id, i % 37 AS depot, md5(i::VARCHAR) AS parcel FROM range(300000) t(i)"
    cluster.create_table("scans", rows)
    yield cluster
    kill_processes(cluster.list_pids("worker"))


def check_memory_after_refusals(cluster, query):
    (worker_pid,) = cluster.list_pids("worker")
    connection = cluster.connect()
    with monitor_resident_memory([worker_pid], kill_bytes=5 * LIMIT_BYTES):
        for _ in range(QUERY_COUNT):
            with pytest.raises(duckdb.Error, match=r"LIMIT_EXCEEDED.*cannot spill"):
                connection.execute(query).fetchall()
    assert is_running(worker_pid)
    # Above three quarters of its limit, a worker releases its free memory within 25 ms.
    time.sleep(3)
    resident_bytes = get_resident_bytes(worker_pid)
    assert resident_bytes <= LIMIT_BYTES, f"the idle worker has resident_mib={resident_bytes // MIB}, limit_mib=512"


def test_refused_window_aggregate_frees_its_memory(small_cluster):
    frame = "PARTITION BY depot ORDER BY id ROWS BETWEEN 30 PRECEDING AND 30 FOLLOWING EXCLUDE GROUP"
    query = f"SELECT max(len(top)) FROM (SELECT approx_top_k(parcel, 20) OVER ({frame}) AS top FROM wh.scans)"
    check_memory_after_refusals(small_cluster, query)


def test_refused_grouped_aggregate_frees_its_memory_control(small_cluster):
    check_memory_after_refusals(small_cluster, "SELECT length(string_agg(repeat(parcel, 100))) FROM wh.scans")


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param(
            """SELECT approx_top_k(parcel, 20) OVER (ORDER BY id ROWS BETWEEN 5 PRECEDING AND 5 FOLLOWING
                                                     EXCLUDE CURRENT ROW) AS value FROM wh.scans WHERE id < 4000""",
            id="right_part_of_frame",
        ),
        pytest.param(
            "SELECT [id], max(repeat(parcel, 100)) AS value FROM wh.scans WHERE id < 20000 GROUP BY 1 LIMIT 1",
            id="unread_groups",
        ),
    ],
)
def test_successful_aggregate_frees_its_states(small_cluster, rows):
    (worker_pid,) = small_cluster.list_pids("worker")
    connection = small_cluster.connect().execute("SET splitplan_result_cache = false")
    with monitor_resident_memory([worker_pid], kill_bytes=5 * LIMIT_BYTES):
        for _ in range(2 * QUERY_COUNT):
            assert connection.execute(f"SELECT max(len(value)) > 0 FROM ({rows})").fetchall() == [(True,)]
    time.sleep(1)
    assert 0 < get_resident_bytes(worker_pid) <= LIMIT_BYTES
