"""I1: no query takes a worker past its memory limit, also if its input has long strings that compress well."""

import contextlib

import duckdb
import pytest

from harness.processes import MIB, kill_processes, monitor_resident_memory

LIMIT_BYTES = 512 * MIB
# docs/workers.md allows a fifth more than the limit.
MAX_RESIDENT_BYTES = LIMIT_BYTES * 6 // 5


@pytest.fixture
def small_cluster(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
    cluster.create_table("shipments", "SELECT i AS id, i % 1000 AS code FROM range(2000000) t(i)")
    yield cluster
    kill_processes(cluster.list_pids("worker"))


def check_peak_memory(cluster, query):
    """The query can succeed, or fail with LIMIT_EXCEEDED."""
    (worker_pid,) = cluster.list_pids("worker")
    connection = cluster.connect()
    connection.execute("SET threads = 2; SET splitplan_statement_timeout_seconds = 60")
    with (
        monitor_resident_memory([worker_pid], kill_bytes=6 * LIMIT_BYTES) as peak_bytes,
        contextlib.suppress(duckdb.Error),
    ):
        connection.execute(query).fetchall()
    assert peak_bytes[worker_pid] <= MAX_RESIDENT_BYTES, f"peak_mib={peak_bytes[worker_pid] // MIB}, limit_mib=512"


def make_upload_query(row_count, note_bytes):
    return f"""
        SELECT count(*) FROM wh.shipments
        JOIN (SELECT i AS id, repeat('x', {note_bytes}) || i AS note FROM range({row_count}) t(i)) USING (id)
        WHERE contains(note, code::VARCHAR)"""


def test_upload_of_long_strings_stays_within_memory_limit(small_cluster):
    check_peak_memory(small_cluster, make_upload_query(row_count=12_000, note_bytes=50_000))


def test_upload_of_short_strings_stays_within_memory_limit_control(small_cluster):
    check_peak_memory(small_cluster, make_upload_query(row_count=1_200_000, note_bytes=500))


def check_point_query(cluster, row_count, document_bytes):
    rows = f"SELECT i AS id, repeat('x', {document_bytes}) || i AS document FROM range({row_count}) t(i)"
    cluster.create_table("documents", rows)
    check_peak_memory(cluster, "SELECT length(document) FROM wh.documents WHERE id = 7")


def test_point_query_on_long_strings_stays_within_memory_limit(small_cluster):
    check_point_query(small_cluster, row_count=2_000, document_bytes=250_000)


def test_point_query_on_short_strings_stays_within_memory_limit_control(small_cluster):
    check_point_query(small_cluster, row_count=200_000, document_bytes=250)
