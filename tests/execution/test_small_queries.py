"""A small query runs in one call to one worker of a replica group, whatever the cluster's size."""

import json
import os
import signal

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb, get_last_query, run_cluster
from harness.metrics import count_coordinator_uses, fetch_metrics, sum_metric
from harness.results import assert_results_equal, fetch_result

WORKER_COUNT = 6
CALLS_METRIC = 'splitplan_calls_total{code="OK",method="RunTasks"}'
EVENTS = (
    "SELECT i AS id, i % 24 AS shard, nullif(i % 7, 3) AS kind, md5(i::VARCHAR) AS text FROM range(24_000) source(i)"
)
AGGREGATE = "SELECT kind, count(*), avg(id) FROM wh.events GROUP BY ALL ORDER BY ALL"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has more workers than max_fan_out, so a large query would use relays."""
    directory = tmp_path_factory.mktemp("cluster")
    settings = {"coordinator": {"max_fan_out": 4}, "maintenance": {"is_disabled": True}}
    (directory / "settings.json").write_text(json.dumps(settings))
    options = ("--workers", WORKER_COUNT, "--worker-threads", 1, "--worker-memory", "1GiB")
    with run_cluster(directory / "cluster", *options, "--settings", directory / "settings.json") as cluster:
        cluster.load_query("events", EVENTS, "--create", "--partition-by", "shard")
        cluster.load_query("events", f"FROM ({EVENTS}) LIMIT 0", "--replace-where", "id % 100 = 1")
        yield cluster


@pytest.fixture(scope="module")
def oracle():
    connection = connect_plain_duckdb().execute("ATTACH ':memory:' AS wh")
    return connection.execute(f"CREATE TABLE wh.events AS FROM ({EVENTS}) WHERE id % 100 <> 1")


def connect_client(cluster, *disabled_passes):
    """Without a cost history, the fan-out does not depend on the machine's speed."""
    names = ",".join(["hash_plan_shape", *disabled_passes])
    return cluster.connect_client(threads=1).execute(f"SET splitplan_disabled_passes = '{names}'")


def check_query(client, oracle, sql):
    assert_results_equal(fetch_result(client, sql), fetch_result(oracle, sql))
    return get_last_query(client)


def count_first_attempt_calls(cluster, client, oracle, sql):
    """Repeats the query if a stalled worker has caused a hedge."""
    while True:
        initial_count = sum_metric(cluster, "worker", CALLS_METRIC)
        if check_query(client, oracle, sql)["retry_count"] == 0:
            return sum_metric(cluster, "worker", CALLS_METRIC) - initial_count


@pytest.mark.parametrize(
    "sql",
    [
        AGGREGATE,
        "SELECT kind, sum(id) FROM wh.events WHERE text = 'none' GROUP BY ALL",
        "SELECT count(*) FROM (FROM wh.events WHERE text > '' LIMIT 5)",
        # The scan's output is retained, and so is the result.
        "SELECT string_agg(text, '' ORDER BY text) FROM wh.events",
        "SELECT max(text) FROM wh.events UNION ALL SELECT min(text) FROM wh.events WHERE kind = 1 ORDER BY ALL",
        "SELECT sum(id * weight) FROM wh.events JOIN (SELECT i % 5 kind, i weight FROM range(3000) t(i)) USING (kind)",
    ],
)
def test_small_query_takes_one_call(cluster, oracle, sql):
    assert count_first_attempt_calls(cluster, connect_client(cluster), oracle, sql) == 1


def test_disabled_fast_paths_take_further_calls(cluster, oracle):
    assert count_first_attempt_calls(cluster, connect_client(cluster, "chain_stages"), oracle, AGGREGATE) == 2
    assert count_first_attempt_calls(cluster, connect_client(cluster, "replica_groups"), oracle, AGGREGATE) > 3


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(if(id = 5, error('expected'), id)) FROM wh.events",
        "SELECT if(sum(id % 9) > 0, error('expected'), 1) FROM wh.events",
    ],
    ids=["producer", "consumer"],
)
def test_error_of_a_chained_stage_reaches_the_client(cluster, sql):
    with pytest.raises(duckdb.Error, match="expected"):
        connect_client(cluster).execute(sql).fetchall()


def test_chain_on_a_paused_worker_is_repeated_elsewhere(cluster, oracle):
    client = connect_client(cluster)
    workers = [process for process in cluster.processes if process["role"] == "worker"]

    def count_calls():
        return [fetch_metrics(worker["metrics_address"]).get(CALLS_METRIC, 0) for worker in workers]

    retry_count = 0
    while retry_count == 0:
        initial_counts = count_calls()
        check_query(client, oracle, AGGREGATE)
        pid = next(worker["pid"] for worker, a, b in zip(workers, initial_counts, count_calls(), strict=True) if a < b)
        os.kill(pid, signal.SIGSTOP)
        try:
            retry_count = check_query(client, oracle, AGGREGATE)["retry_count"]
        finally:
            os.kill(pid, signal.SIGCONT)


def test_cached_segments_follow_commits_and_grants(cluster):
    sql = "SELECT sum(id % 10) FROM wh.numbers WHERE id >= 3"
    cluster.load_query("numbers", "FROM range(5) source(id)", "--create")
    client = connect_client(cluster)
    assert client.execute(sql).fetchall() == [(7,)]
    initial_count = count_coordinator_uses(cluster, "scan_cache")
    while count_coordinator_uses(cluster, "scan_cache") == initial_count:
        assert client.execute(sql).fetchall() == [(7,)]
    snapshot_id = cluster.load_query("numbers", "SELECT 8::BIGINT AS id")["snapshot_id"]
    assert client.execute(sql).fetchall() == [(15,)]
    cluster.load_query("numbers", "FROM range(0) source(id)", "--replace-where", "id = 4")
    assert client.execute(sql).fetchall() == [(11,)]
    assert client.execute(sql.replace("numbers", f"numbers AT (VERSION => {snapshot_id})")).fetchall() == [(15,)]
    with pytest.raises(duckdb.Error, match="numbers"):
        cluster.connect(cluster.create_token("analyst", "--tables", "events")).execute(sql)
