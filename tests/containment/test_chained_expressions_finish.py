"""A sum over a chain of CTEs, each of which uses the previous value twice, must finish and must be cancellable."""

import contextlib
import os
import signal
import time
from pathlib import Path

import duckdb
import pytest

ROWS = "SELECT i AS id, (1000 + hash(i) % 100)::DOUBLE AS balance FROM range(100000) t(i)"
TWO_REFERENCES = "balance + balance * 0.01 - 5"
ONE_REFERENCE = "balance * 1.01 - 5"


@pytest.fixture
def loan_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("loans", ROWS)
    yield cluster
    for pid in cluster.list_pids("worker"):  # A worker with a stuck task delays `cluster down`.
        os.kill(pid, signal.SIGKILL)


def make_query(step_expression):
    steps = "".join(f", m{index + 1} AS (SELECT {step_expression} AS balance FROM m{index})" for index in range(36))
    return f"WITH m0 AS (SELECT balance FROM wh.loans){steps} SELECT round(sum(balance)) FROM m36"


def connect_with_timeout(cluster, timeout_seconds):
    connection = cluster.connect()
    connection.execute("SET splitplan_result_cache = false")
    connection.execute(f"SET splitplan_statement_timeout_seconds = {timeout_seconds}")
    return connection


def get_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def check_result(cluster, step_expression):
    query = make_query(step_expression)
    expected = cluster.connect_oracle().execute(query).fetchall()
    assert connect_with_timeout(cluster, 20).execute(query).fetchall() == expected


def check_idle_after_timeout(cluster, step_expression):
    with contextlib.suppress(duckdb.Error):
        connect_with_timeout(cluster, 2).execute(make_query(step_expression)).fetchall()
    time.sleep(5)
    [pid] = cluster.list_pids("worker")
    initial_seconds = get_cpu_seconds(pid)
    time.sleep(5)
    assert get_cpu_seconds(pid) - initial_seconds < 1, "the worker still computes 5 to 10 s after the statement ended"


def check_later_query(cluster, step_expression):
    for _ in range(10):
        with contextlib.suppress(duckdb.Error):
            connect_with_timeout(cluster, 2).execute(make_query(step_expression)).fetchall()
    time.sleep(3)
    query = "SELECT count(*) FROM wh.loans WHERE id % 2 = 0"
    assert connect_with_timeout(cluster, 20).execute(query).fetchall() == [(50000,)]


CHECKS = [check_result, check_idle_after_timeout, check_later_query]


@pytest.mark.parametrize("check", CHECKS)
def test_two_references_per_step(loan_cluster, check):
    check(loan_cluster, TWO_REFERENCES)


@pytest.mark.parametrize("check", CHECKS)
def test_one_reference_per_step_control(loan_cluster, check):
    check(loan_cluster, ONE_REFERENCE)
