"""Scheduling on a real cluster: recovery from lost workers and coordinators, cancellation and limits."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import duckdb
import pytest

from harness.cluster import get_last_query, run_cluster, wait_until

SEGMENT_COUNT = 60
ROW_COUNT = 3_000_000
MAX_RUNNING_QUERIES = 2
# Holds for every row, but takes several microseconds to evaluate.
SLOW_PREDICATE = "md5(repeat(id::VARCHAR, {})) <> ''"
ENDLESS_QUERY = f"SELECT count(*) FROM wh.events WHERE {SLOW_PREDICATE.format(5000)}"
LARGE_RESULT_QUERY = "SELECT id, hash(id), hash(id, 1), hash(id, 2) FROM wh.events"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {
        "row_cost_factor": 100,
        "max_task_milliseconds": 25,
        "max_running_queries": MAX_RUNNING_QUERIES,
        "queue_timeout_seconds": 2,
    }
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": settings | {"max_upload_bytes": 1_000_000}}))
    arguments = ("--workers", 3, "--worker-threads", 1, "--coordinators", 2, "--settings", settings_path)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        rows = f"SELECT id, id % {SEGMENT_COUNT} AS shard FROM range({ROW_COUNT}) source(id)"
        running_cluster.load_query("events", rows, "--create", "--partition-by", "shard")
        yield running_cluster


@pytest.fixture(autouse=True)
def start_without_queries(cluster):
    cluster.wait_until_idle()


def list_queries(client, condition="true"):
    return client.execute(f"SELECT query_id, coordinator FROM splitplan_queries() WHERE {condition}").fetchall()


@contextmanager
def start_query(cluster, sql):
    """Yields the connection and the future of its rows. Interrupts the query on exit."""
    with cluster.connect_client() as connection, ThreadPoolExecutor(1) as executor:
        try:
            yield connection, executor.submit(lambda: connection.execute(sql).fetchall())
        finally:
            connection.interrupt()


def recover_process(cluster, process_name):
    if not cluster.has_process_exited(process_name):
        os.kill(cluster.get_pid(process_name), signal.SIGCONT)
    cluster.start_processes()


@contextmanager
def inject_fault(cluster, process_name, fault):
    if fault == "kill":
        cluster.kill_process(process_name)
    else:
        os.kill(cluster.get_pid(process_name), signal.SIGSTOP)
    try:
        yield
    finally:
        recover_process(cluster, process_name)


@pytest.mark.parametrize(("ordering", "fault"), [("", "kill"), ("ORDER BY id DESC", "kill"), ("", "pause")])
def test_streamed_result_resumes_on_another_coordinator(cluster, client, ordering, fault):
    with cluster.connect_client() as connection:
        ids = [row[0] for row in connection.execute(f"{LARGE_RESULT_QUERY} {ordering}").fetchmany(100_000)]
        [(_, coordinator_name)] = wait_until(lambda: list_queries(client, "bytes_downloaded > 0"))
        with inject_fault(cluster, coordinator_name, fault):
            while rows := connection.fetchmany(100_000):
                ids += [row[0] for row in rows]
        assert get_last_query(connection)["retry_count"] > 0
    assert (ids[::-1] if ordering else sorted(ids)) == list(range(ROW_COUNT))


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("partition_key", ["id % 1000", "floor(random() * 1000)"])
def test_shuffle_counts_each_row_once_after_a_worker_is_lost(cluster, client, monkeypatch, partition_key, fault):
    """worker-1 is lost with an unreported partition task, and with scan output that the other tasks have read."""
    sql = f"""
        SELECT count(*), sum(id)
        FROM (SELECT id, row_number() OVER (PARTITION BY bucket ORDER BY payload) AS position
              FROM (SELECT id, hash(id) AS payload, {partition_key} AS bucket FROM wh.events))
        WHERE md5(repeat(position::VARCHAR, 100)) <> ''"""
    cluster.kill_process("worker-1")
    with monkeypatch.context() as patch:
        patch.setenv("SPLITPLAN_CRASH_AT" if fault == "kill" else "SPLITPLAN_PAUSE_AT", "shuffle.before_result")
        cluster.start_processes()

    def run_query_and_detect_fault():
        assert client.execute(sql).fetchall() == [(ROW_COUNT, sum(range(ROW_COUNT)))]
        return not cluster.is_process_runnable("worker-1")

    try:
        wait_until(run_query_and_detect_fault)  # The worker gets no task until the coordinator has reconnected.
        assert get_last_query(client)["retry_count"] > 1
    finally:
        recover_process(cluster, "worker-1")


def test_query_is_cancelled_by_id(cluster, client):
    with start_query(cluster, ENDLESS_QUERY) as (_, rows):
        condition = "state = 'running' AND snapshot_id >= 1 AND task_count > 0"
        [(query_id, _)] = wait_until(lambda: list_queries(client, condition))
        assert client.execute("FROM splitplan_cancel(?)", [query_id]).fetchall() == [(True,)]
        with pytest.raises(duckdb.Error, match="CANCELLED"):
            rows.result()
    assert client.execute("FROM splitplan_cancel(?)", [query_id]).fetchall() == [(False,)]


def test_overload_is_refused_and_interrupts_free_the_slots(cluster, client, monkeypatch):
    monkeypatch.setattr(cluster, "endpoint", cluster.endpoint.split(",")[0])
    with cluster.connect_client() as connection:
        with start_query(cluster, ENDLESS_QUERY), start_query(cluster, ENDLESS_QUERY):
            wait_until(lambda: len(list_queries(client, "state = 'running'")) == MAX_RUNNING_QUERIES)
            with pytest.raises(duckdb.Error, match=r"OVERLOADED \(retryable\)"):
                connection.execute("SELECT max(abs(id)) FROM wh.events").fetchall()
        wait_until(lambda: not list_queries(client))
        assert connection.execute("SELECT max(abs(id)) FROM wh.events").fetchall() == [(ROW_COUNT - 1,)]


def test_limit_skips_most_of_the_scan(client):
    assert len(client.execute("FROM wh.events WHERE id % 7 = 0 LIMIT 10").fetchall()) == 10
    assert get_last_query(client)["rows_scanned"] <= ROW_COUNT / 10


def test_upload_above_the_limit_is_refused(client):
    sql = "SELECT count(*) FROM wh.events WHERE hash(id) IN (SELECT hash(i) FROM range(300_000) source(i))"
    with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
        client.execute(sql).fetchall()


def test_hot_columns_are_cached_on_a_second_worker(cluster, client):
    def list_cache_files():
        return [path.name for path in cluster.data_directory.glob("worker-*/**/*.column")]

    def run_query_and_count_copies():
        client.execute("SELECT sum(id) FROM wh.hot").fetchall()
        return sum(name not in initial_names for name in list_cache_files())

    cluster.load_query("hot", "FROM range(1000) source(id)", "--create")
    initial_names = set(list_cache_files())
    assert 1 <= run_query_and_count_copies() <= 1 + get_last_query(client)["retry_count"]
    wait_until(lambda: run_query_and_count_copies() >= 2)
