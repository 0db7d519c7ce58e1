"""Erasing the data directory of a running, stateless node may cost time or give a retryable error (B6, F1, F9)."""

import shutil

import duckdb

from harness.cluster_faults import get_process
from harness.processes import kill_process

OPTIONS = ("--workers", 2, "--worker-threads", 1, "--worker-memory", "384MiB")  # Small, so that task outputs spill.


def erase_directory(cluster, name, restarts):
    if restarts:
        kill_process(get_process(cluster, name)["pid"])
    shutil.rmtree(cluster.data_directory / name / "data", ignore_errors=True)
    if restarts:
        cluster.start_processes()


def check_query(start_cluster, restarts):
    cluster = start_cluster(*OPTIONS)
    rows = "SELECT hash(range)::VARCHAR AS label FROM range(4000000)"
    cluster.create_table("shipments", rows, "--threads", 2, "--memory-limit", "2GB")
    erase_directory(cluster, "worker-0", restarts)
    query = (
        "SELECT count(*), max(row_count) FROM (SELECT label, count(*) AS row_count FROM wh.shipments GROUP BY label)"
    )
    try:
        assert cluster.connect().execute(query).fetchall() == [(4000000, 1)]
    except duckdb.Error as error:
        assert "(retryable)" in str(error)  # noqa: PT017 (success is correct too)


def check_load(start_cluster, restarts):
    cluster = start_cluster(*OPTIONS)
    path = cluster.create_table("shipments", "SELECT hash(range) AS id FROM range(3000000)", "--threads", 2)
    erase_directory(cluster, "coordinator-0", restarts)
    result = cluster.run_command("load", "shipments", path, "--threads", 2, check=False)
    assert result.returncode in (0, 75), result.stderr


def test_query_after_erasing_a_worker_directory(start_cluster):
    check_query(start_cluster, restarts=False)


def test_load_after_erasing_a_coordinator_directory(start_cluster):
    check_load(start_cluster, restarts=False)


def test_query_after_a_restart_on_an_empty_directory_control(start_cluster):
    check_query(start_cluster, restarts=True)
