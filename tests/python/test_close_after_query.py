"""Closing a connection right after a remote query must not crash the client's process (C6, I2, F2)."""

import subprocess
import sys

import pytest

from harness.configuration import TWO_WORKER_OPTIONS

# One core makes the race frequent. It also occurs on a busy machine without any affinity.
CLIENT = """
import os, sys, time
os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
import duckdb
source, fetch, delay_seconds, duration_seconds = sys.argv[1:]
deadline = time.monotonic() + float(duration_seconds)
for index in range(2000):
    connection = duckdb.connect(config={"allow_unsigned_extensions": True, "threads": 1 if fetch == "all" else 4})
    connection.execute("LOAD 'build/lib/splitplan.duckdb_extension'")
    connection.execute(f"ATTACH 'splitplan:{os.environ['SPLITPLAN_ENDPOINT']}' AS wh")
    if fetch == "all":
        connection.execute(f"SELECT value FROM {source} WHERE id < 140000").fetchnumpy()
    else:
        assert len(connection.execute(f"SELECT id, value FROM {source}").fetchmany(10)) == 10
    if float(delay_seconds):
        time.sleep(float(delay_seconds))
    connection.close()
    print(index + 1, flush=True)
    if time.monotonic() > deadline:
        break
"""


def run_client(start_cluster, fetch, is_remote=True, delay_seconds=0, duration_seconds=60):
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    path = cluster.create_table("shipments", "SELECT range AS id, hash(range) AS value FROM range(600000)")
    arguments = ["wh.shipments" if is_remote else f"'{path}'", fetch, str(delay_seconds), str(duration_seconds)]
    result = subprocess.run(
        [sys.executable, "-c", CLIENT, *arguments], env=cluster.environment, capture_output=True, text=True
    )
    assert result.returncode == 0, (
        f"status {result.returncode} after {len(result.stdout.split())} queries: {result.stderr[-300:]}"
    )


@pytest.mark.parametrize("fetch", ["all", "some"])
def test_close_after_a_remote_query(start_cluster, fetch):
    run_client(start_cluster, fetch)


def test_close_after_a_local_query_control(start_cluster):
    run_client(start_cluster, "some", is_remote=False, duration_seconds=20)


def test_delayed_close_after_a_remote_query_control(start_cluster):
    run_client(start_cluster, "all", delay_seconds=0.1, duration_seconds=30)
