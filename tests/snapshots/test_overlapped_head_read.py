"""A query that starts on a coordinator's recent head answers as if it had read the head first (P2, P3)."""

import json
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query, wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.metrics import fetch_metrics
from harness.processes import get_process_state

SUM_SQL = "SELECT sum(id) FROM wh.facts WHERE md5(id::VARCHAR) <> ''"
FAILING_SQL = "SELECT sum(CASE WHEN id = 1 THEN error('old row') ELSE id END) FROM wh.facts"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB", "--coordinators", 2)
    restart_with_environment(cluster, "coordinator-1", SPLITPLAN_PAUSE_AT="query.before_head_confirmation")
    cluster.environment_overrides["SPLITPLAN_ENDPOINT"] = get_process(cluster, "coordinator-0")["address"]
    cluster.load_query("facts", "SELECT 1 AS id", "--create")
    return cluster


def connect_pausing_coordinator(cluster, token=None):
    return connect_warehouse(get_process(cluster, "coordinator-1")["address"], token or cluster.token, threads=1)


def count_uses(cluster, name):
    metrics = fetch_metrics(get_process(cluster, "coordinator-1")["metrics_address"])
    return metrics.get(f'splitplan_fast_path_uses_total{{name="{name}"}}', 0)


def fetch_rows_or_error(client, sql):
    try:
        return client.execute(sql).fetchall()
    except duckdb.Error as error:
        return str(error)


def run_query_across(cluster, client, sql, change_database):
    """Repeats `sql` until a run has started on the recent head, calls `change_database`, and returns its outcome."""
    pid = cluster.get_pid("coordinator-1")
    is_paused = threading.Event()

    def repeat_query():
        while True:
            outcome = fetch_rows_or_error(client, sql)
            if is_paused.is_set():
                return outcome

    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(repeat_query)
        try:
            wait_until(lambda: get_process_state(pid) == "T")
            change_database()
        finally:
            is_paused.set()
            os.kill(pid, signal.SIGCONT)
        return outcome.result(timeout=120)


def replace_rows(cluster):
    return cluster.load_query("facts", "SELECT 5 AS id", "--replace-where", "id > 0")["snapshot_id"]


def test_unchanged_head_is_confirmed_without_a_restart(cluster):
    client = connect_pausing_coordinator(cluster)
    assert run_query_across(cluster, client, SUM_SQL, lambda: None) == [(1,)]
    assert count_uses(cluster, "overlap_head_read") > 0
    assert count_uses(cluster, "overlap_head_read_restart") == 0


@pytest.mark.parametrize("sql", [SUM_SQL, FAILING_SQL], ids=["result", "error"])
def test_outcome_on_a_replaced_and_collected_head_is_withheld(cluster, sql):
    snapshot_ids = []

    def replace_and_collect():
        snapshot_ids.append(replace_rows(cluster))
        cluster.run_command("gc", "--retention", 0)

    client = connect_pausing_coordinator(cluster)
    assert run_query_across(cluster, client, sql, replace_and_collect) == [(5,)]
    assert get_last_query(client)["snapshot_id"] >= snapshot_ids[0]


def test_commit_restarts_the_query_once(cluster):
    client = connect_pausing_coordinator(cluster)
    assert run_query_across(cluster, client, SUM_SQL, lambda: cluster.load_query("facts", "SELECT 2 AS id")) == [(3,)]
    assert count_uses(cluster, "overlap_head_read_restart") == 1


def test_dropped_table_returns_no_rows(cluster):
    client = connect_pausing_coordinator(cluster)
    error = run_query_across(cluster, client, SUM_SQL, lambda: cluster.run_command("table", "drop", "facts"))
    assert "facts" in error


def test_revoked_token_is_refused_while_the_head_is_recent(cluster):
    record = json.loads(cluster.run_command("token", "create", "analyst", "--tables", "*").stdout)
    client = connect_pausing_coordinator(cluster, record["token"])
    run_query_across(cluster, client, SUM_SQL, lambda: cluster.run_command("token", "revoke", record["token_id"]))
    other_client = connect_pausing_coordinator(cluster)

    def is_refused():
        assert other_client.execute(SUM_SQL).fetchall() == [(1,)]
        return "UNAUTHENTICATED" in fetch_rows_or_error(client, SUM_SQL)

    wait_until(is_refused)


def test_disabled_overlap_reads_the_head_first(cluster):
    client = connect_pausing_coordinator(cluster)
    client.execute("SET splitplan_disabled_passes = 'overlap_head_read'")
    for _ in range(20):
        assert client.execute(SUM_SQL).fetchall() == [(1,)]
    assert count_uses(cluster, "overlap_head_read") == 0
