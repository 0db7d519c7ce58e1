"""interrupt() must end a statement that waits for an unavailable coordinator while it is bound (C7, I2)."""

import threading
import time

import duckdb
import psutil
import pytest

from harness.configuration import TWO_WORKER_OPTIONS

MAX_DELAY_SECONDS = 6
COUNT_SQL = "SELECT count(*) FROM wh.shipments"
OPEN_BUG = pytest.mark.xfail(reason="interrupt_ignored_during_binding", strict=True, raises=AssertionError)


def measure_interrupt_delay(run_statement, connection):
    """The client's failover timeout ends the statement after at most 45 s."""
    timer = threading.Timer(1, connection.interrupt)
    start_time = time.monotonic()
    timer.start()
    with pytest.raises(duckdb.Error):
        run_statement()
    timer.join()
    return time.monotonic() - start_time - 1


@pytest.fixture
def session(start_cluster):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    cluster.create_table("shipments", "SELECT range AS id FROM range(100)")
    with cluster.connect_client(threads=1) as connection:
        connection.execute(COUNT_SQL).fetchall()
        yield cluster, connection


@pytest.mark.parametrize(
    "has_failed", [pytest.param(True, id="after_error", marks=OPEN_BUG), pytest.param(False, id="control")]
)
def test_interrupt_of_a_relation_with_a_stopped_cluster(session, has_failed):
    cluster, connection = session
    if has_failed:
        with pytest.raises(duckdb.Error):
            connection.execute("SELECT error('x') FROM range(3)").fetchall()
    cluster.stop_processes()
    assert measure_interrupt_delay(lambda: connection.sql(COUNT_SQL).fetchall(), connection) < MAX_DELAY_SECONDS


@pytest.mark.parametrize(
    "sql", [pytest.param("FROM wh.shipments", id="star", marks=OPEN_BUG), pytest.param(COUNT_SQL, id="control")]
)
def test_interrupt_with_paused_coordinators(session, sql):
    cluster, connection = session
    coordinators = [psutil.Process(pid) for pid in cluster.list_pids("coordinator")]
    for coordinator in coordinators:
        coordinator.suspend()
    try:
        assert measure_interrupt_delay(lambda: connection.execute(sql).fetchall(), connection) < MAX_DELAY_SECONDS
    finally:
        for coordinator in coordinators:
            coordinator.resume()
