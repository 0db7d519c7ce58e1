"""C7: Ctrl-C in Python cancels the remote work after 3 s."""

import signal
import threading

import duckdb
import pytest

from harness.cluster import wait_until


@pytest.fixture(scope="module")
def events(small_cluster):
    small_cluster.create_table("events", "SELECT range AS id FROM range(3_000_000)")
    return "wh.events"


def check_ctrl_c(cluster, events, fetch_method):
    def list_queries():
        return observer.execute("FROM splitplan_queries()").fetchall()

    def interrupt_running_query():
        wait_until(list_queries)
        signal.raise_signal(signal.SIGINT)

    cluster.wait_until_idle()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with cluster.connect() as observer, cluster.connect() as connection:
        getattr(connection.execute("SELECT 1"), fetch_method)()
        thread = threading.Thread(target=interrupt_running_query)
        thread.start()
        try:
            with pytest.raises((duckdb.InterruptException, RuntimeError), match=r"(?i)interrupt"):
                connection.sql(f"SELECT max(hash(id, range)) FROM {events}, range(1_000_000)").fetchall()
            thread.join()
            wait_until(lambda: not list_queries(), timeout_seconds=20)
        finally:
            connection.interrupt()


@pytest.mark.xfail(reason="ctrl_c_keeps_remote_work", strict=True, raises=TimeoutError)
def test_ctrl_c_after_partly_fetched_result(small_cluster, events):
    check_ctrl_c(small_cluster, events, "fetchone")


def test_ctrl_c_after_fetched_result_control(small_cluster, events):
    check_ctrl_c(small_cluster, events, "fetchall")
