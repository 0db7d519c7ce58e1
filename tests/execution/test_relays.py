"""Dispatch, merging, broadcasts and shuffles through relays, on a grid of 4 groups and 4 columns."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psutil
import pytest

from harness.cluster import connect_plain_duckdb, get_last_query, run_cluster, wait_until
from harness.connections import count_called_workers
from harness.metrics import fetch_metrics
from harness.results import assert_results_equal, fetch_result

GRID_SIZE = 4
WORKER_COUNT = GRID_SIZE * GRID_SIZE
SEGMENT_COUNT = 64
TASK_CALLS_METRIC = 'splitplan_calls_total{code="OK",method="RunTasks"}'
EVENTS = f"SELECT id, id % {SEGMENT_COUNT} AS shard, hash(id) AS payload FROM range(600_000) source(id)"
SHUFFLE_JOIN = "SELECT count(*), sum(a.id), bit_xor(b.payload) FROM wh.events a JOIN wh.events b USING (payload)"
QUERIES = {
    "aggregate": "SELECT id % 7, count(*), avg(id), min(payload), var_pop(id) FROM wh.events GROUP BY ALL",
    "distinct": "SELECT DISTINCT payload % 5000 FROM wh.events",
    "count_distinct": "SELECT id % 3, count(DISTINCT payload) FROM wh.events GROUP BY ALL",
    "top_k": "FROM wh.events ORDER BY payload LIMIT 20 OFFSET 5",
    "limit": "SELECT count(DISTINCT payload) FROM (FROM wh.events LIMIT 100_000)",
    "gather": "SELECT median(payload // 2 ** 20) FROM wh.events",
    "upload": "SELECT sum(id) FROM wh.events WHERE payload IN (SELECT hash(i) FROM range(200_000) source(i))",
    "broadcast": "SELECT sum(a.id) FROM wh.events a JOIN wh.events b USING (payload) WHERE b.shard = 5",
    "shuffle_join": SHUFFLE_JOIN,
}


def run_configured_cluster(directory, worker_count, settings):
    settings_path = directory / "settings.json"
    settings_path.write_text(json.dumps(settings))
    return run_cluster(
        directory / "cluster", "--workers", worker_count, "--worker-threads", 1, "--settings", settings_path
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {
        "coordinator": {
            "max_fan_out": GRID_SIZE,
            "row_cost_factor": 100,
            "max_task_milliseconds": 25,
            "max_gather_rows": 100_000,
        },
        "worker": {"memory_limit_bytes": 1 << 30},
    }
    with run_configured_cluster(tmp_path_factory.mktemp("relays"), WORKER_COUNT, settings) as running_cluster:
        running_cluster.load_query("events", EVENTS, "--create", "--partition-by", "shard")
        yield running_cluster


@pytest.fixture(scope="module")
def reference():
    with connect_plain_duckdb() as connection:
        yield connection.execute(f"CREATE SCHEMA wh; CREATE TABLE wh.events AS {EVENTS}")


def check_query(client, reference, sql):
    """Returns the query's retry count."""
    assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql), is_ordered=False)
    return get_last_query(client)["retry_count"]


def test_worker_calls_only_its_group_and_column(cluster, client, reference):
    retry_count = sum(check_query(client, reference, sql) for sql in QUERIES.values())
    assert get_last_query(client)["task_count"] >= 3 * WORKER_COUNT
    # A group and a column have 7 workers, and a flat shuffle calls 15. The margin is for the tasks of a stalled
    # worker, whose substitute calls another group or column.
    assert sum(count_called_workers(cluster, "worker")) <= 10 * WORKER_COUNT + 2 * GRID_SIZE * retry_count


@pytest.mark.parametrize("partition_key", ["id % 1000", "floor(random() * 1000)"])
def test_shuffle_counts_each_row_once_after_a_worker_is_killed(cluster, client, reference, partition_key):
    sql = f"""
        SELECT count(*), sum(id)
        FROM (SELECT id, row_number() OVER (PARTITION BY bucket ORDER BY payload) AS position
              FROM (SELECT id, md5(id::VARCHAR) AS payload, {partition_key} AS bucket FROM wh.events))
        WHERE md5(repeat(position::VARCHAR, 100)) <> ''"""
    with cluster.connect_client() as connection, ThreadPoolExecutor(1) as executor:
        check = executor.submit(check_query, connection, reference, sql)
        wait_until(
            lambda: check.done() or client.execute("FROM splitplan_queries() WHERE completed_task_count > 0").fetchall()
        )
        cluster.kill_process("worker-3")
        try:
            check.result()
        finally:
            cluster.start_processes()


def test_retries_behind_a_paused_worker_are_counted_by_cause(cluster, client, reference):
    def count_retries(cause_suffix=""):
        (address,) = (process["metrics_address"] for process in cluster.processes if process["role"] == "coordinator")
        return sum(
            value
            for name, value in fetch_metrics(address).items()
            if name.startswith("splitplan_task_retries_total") and name.endswith(f'{cause_suffix}"}}')
        )

    def count_task_calls_by_pid():
        return Counter(
            {
                process["pid"]: fetch_metrics(process["metrics_address"]).get(TASK_CALLS_METRIC, 0)
                for process in cluster.processes
                if process["role"] == "worker"
            }
        )

    initial_count, initial_stall_count = count_retries(), count_retries("_STALLED")

    def run_query_during_pause():
        """A worker that has no row groups, or that the coordinator already avoids, causes no retry."""
        initial_call_counts = count_task_calls_by_pid()
        retry_counts.append(check_query(client, reference, QUERIES["aggregate"]))
        call_counts = wait_until(lambda: count_task_calls_by_pid() - initial_call_counts)
        process = psutil.Process(min(call_counts, key=call_counts.get))  # A relay receives more calls.
        process.suspend()
        try:
            retry_counts.append(check_query(client, reference, QUERIES["aggregate"]))
        finally:
            process.resume()
        return count_retries("_STALLED") > initial_stall_count

    retry_counts = []
    wait_until(run_query_during_pause)
    assert count_retries() == initial_count + sum(retry_counts)


def test_shuffle_above_the_disk_limit_is_refused(tmp_path):
    settings = {"worker": {"memory_limit_bytes": 256 << 20, "exchange_disk_bytes": 1 << 20}}
    with run_configured_cluster(tmp_path, 1, settings) as cluster, cluster.connect_client() as client:
        cluster.load_query("events", "SELECT id, hash(id) AS payload FROM range(3_000_000) source(id)", "--create")
        with pytest.raises(duckdb.Error, match=r"LIMIT_EXCEEDED.*exchange_disk_bytes"):
            client.execute("SELECT id % 1000, median(payload) FROM wh.events GROUP BY ALL").fetchall()
        assert client.execute("SELECT max(abs(id)) FROM wh.events").fetchall() == [(2_999_999,)]
