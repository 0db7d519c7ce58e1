"""A write is atomic and applied once, whichever process dies or pauses at whichever step."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bucket import Bucket
from harness.cluster import EXTENSION_PATH, connect_plain_duckdb, connect_warehouse, run_cluster, wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.configuration import TWO_WORKER_OPTIONS, write_settings
from harness.mirror import Mirror
from harness.processes import get_process_state

UPDATE = "UPDATE wh.accounts SET balance = balance + 1 WHERE id % 2 = 0"
UPSERT = (
    "MERGE INTO wh.accounts USING range(8, 12) ON id = range "
    "WHEN MATCHED THEN UPDATE SET balance = balance + 1 WHEN NOT MATCHED THEN INSERT VALUES (range, 0)"
)
TRANSACTION = f"BEGIN; {UPDATE}; INSERT INTO wh.journal SELECT sum(balance) FROM wh.accounts; COMMIT"
SETUP = (
    "CREATE OR REPLACE TABLE wh.accounts AS SELECT range AS id, 0 AS balance FROM range(5);"
    "INSERT INTO wh.accounts SELECT range, 0 FROM range(5, 10); CREATE OR REPLACE TABLE wh.journal (total BIGINT)"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("write_faults")
    settings_path = write_settings(directory, maintenance={"is_disabled": True})
    options = (*TWO_WORKER_OPTIONS, "--coordinators", 2, "--settings", settings_path)
    with run_cluster(directory / "cluster", *options) as cluster:
        yield cluster


def connect_coordinators(cluster, *indexes):
    """The client uses the first coordinator until it fails."""
    addresses = [get_process(cluster, f"coordinator-{index}")["address"] for index in indexes]
    return connect_warehouse(",".join(addresses), cluster.token, threads=1)


@pytest.fixture
def mirror(cluster):
    """Its client uses coordinator-1, which no test disturbs."""
    with connect_coordinators(cluster, 1) as client, connect_plain_duckdb(threads=1) as oracle:
        oracle.execute("ATTACH ':memory:' AS wh").execute(SETUP)
        yield Mirror(client.execute(SETUP), oracle)
    cluster.start_processes()


def wait_for_pause(cluster):
    pid = cluster.get_pid("coordinator-0")
    wait_until(lambda: get_process_state(pid) == "T")
    return pid


def run_across_restart(cluster, statement):
    """Runs `statement` through coordinator-0 alone, and starts that again once it has crashed."""
    with connect_coordinators(cluster, 0) as client, ThreadPoolExecutor() as pool:
        result = pool.submit(lambda: client.execute(statement).fetchall())
        wait_until(lambda: cluster.has_process_exited("coordinator-0"))
        cluster.start_processes()
        return result.result()


@pytest.mark.parametrize(
    ("fault_point", "statement"),
    [
        ("transaction.before_layer", TRANSACTION),
        ("transaction.before_commit", UPSERT),
        ("commit.before_swap", TRANSACTION),
        ("commit.before_record", UPSERT),
        ("commit.before_acknowledgement", TRANSACTION),
        ("commit.before_acknowledgement", "INSERT INTO wh.journal VALUES (1)"),
        ("commit.before_acknowledgement", "ALTER TABLE wh.journal ADD COLUMN note VARCHAR"),
    ],
)
def test_write_is_applied_once_if_its_coordinator_dies(cluster, mirror, fault_point, statement):
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_CRASH_AT=fault_point)
    assert run_across_restart(cluster, statement) == mirror.oracle.execute(statement).fetchall()
    mirror.compare_tables("accounts", "journal")


def test_write_is_applied_once_if_a_worker_dies(cluster, mirror):
    restart_with_environment(cluster, "worker-0", SPLITPLAN_CRASH_AT="write.after_segment")

    def has_write_crashed_worker():
        mirror.run_statements(UPSERT)
        return cluster.has_process_exited("worker-0")

    wait_until(has_write_crashed_worker)
    mirror.compare_tables("accounts")


@pytest.mark.parametrize("fault_point", ["transaction.before_layer", "commit.before_swap", "commit.before_record"])
def test_transaction_of_a_killed_client_is_whole_or_absent_and_can_be_repeated(cluster, mirror, fault_point):
    restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT=fault_point)
    script = f"SET splitplan_batch_id = '{fault_point}'; {TRANSACTION}"
    program = (
        "import duckdb, sys; duckdb.connect(config={'allow_unsigned_extensions': True, "
        "'autoinstall_known_extensions': False}).execute(sys.argv[1]).execute(sys.argv[2])"
    )
    attachment = f"LOAD '{EXTENSION_PATH}'; ATTACH 'splitplan:{get_process(cluster, 'coordinator-0')['address']}' AS wh"
    with subprocess.Popen([sys.executable, "-c", program, attachment, script], env=cluster.get_environment()) as client:
        pid = wait_for_pause(cluster)
        client.kill()
    os.kill(pid, signal.SIGCONT)
    state = "SELECT (SELECT sum(balance) FROM wh.accounts), (SELECT count(*) FROM wh.journal)"
    assert mirror.client.execute(state).fetchall() in ([(0, 0)], [(5, 1)])
    mirror.client.execute(script)
    mirror.oracle.execute(TRANSACTION)
    mirror.compare_tables("accounts", "journal")


@pytest.mark.parametrize(
    "statement",
    [
        UPDATE,
        UPSERT,
        "DELETE FROM wh.accounts WHERE id % 2 = 0",
        "CREATE OR REPLACE TABLE wh.accounts AS FROM wh.accounts",
    ],
)
def test_statement_follows_the_commits_that_overtake_it(cluster, mirror, statement):
    for concurrent_statement in (
        "INSERT INTO wh.accounts VALUES (10, 7)",
        "UPDATE wh.accounts SET balance = 3 WHERE id = 8",
        None,
    ):
        mirror.client.execute(SETUP)
        mirror.oracle.execute(SETUP)
        restart_with_environment(cluster, "coordinator-0", SPLITPLAN_PAUSE_AT="transaction.before_commit")
        with connect_coordinators(cluster, 0) as client, ThreadPoolExecutor() as pool:
            result = pool.submit(lambda: client.execute(statement).fetchall())
            pid = wait_for_pause(cluster)
            try:
                if concurrent_statement:
                    mirror.run_statements(concurrent_statement)
                else:
                    cluster.run_command(
                        "compact", "accounts", "--endpoint", get_process(cluster, "coordinator-1")["address"]
                    )
            finally:
                os.kill(pid, signal.SIGCONT)
            assert result.result() == mirror.oracle.execute(statement).fetchall()
        mirror.compare_tables("accounts")


def test_transaction_survives_a_collection_and_a_rollback_leaves_no_object(cluster, mirror):
    mirror.run_statements("BEGIN", UPSERT)
    cluster.run_command("gc", "--retention", 0)
    mirror.run_statements("COMMIT")
    cluster.run_command("gc", "--retention", 0)
    mirror.compare_tables("accounts")
    bucket = Bucket(cluster)
    keys = set(bucket.list_keys(".parquet"))
    mirror.run_statements("BEGIN", UPSERT, "ROLLBACK")
    assert set(bucket.list_keys(".parquet")) - keys
    cluster.run_command("gc", "--retention", 0)
    assert set(bucket.list_keys(".parquet")) <= keys
