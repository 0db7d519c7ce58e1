"""A correction that deletes over half of a segment rewrites it, which must work for every row that a load accepts."""

from harness.cluster import connect_plain_duckdb
from harness.configuration import start_small_cluster
from harness.processes import get_peak_memory_mib
from harness.queries import fetch_rows

ROW_COUNT = 7000
ROW_BYTES = 96 << 10


def check_deletion(start_cluster, deleted_tenths):
    cluster = start_small_cluster(start_cluster)
    path = cluster.directory / "documents.parquet"
    rows_sql = f"SELECT i AS id, repeat(md5(i::VARCHAR), {ROW_BYTES // 32}) AS body FROM range({ROW_COUNT}) t(i)"
    connect_plain_duckdb(threads=1).execute(f"COPY ({rows_sql}) TO '{path}' (ROW_GROUP_SIZE 2048)")
    cluster.run_command("load", "documents", path, "--create", "--memory-limit", "2GB", "--threads", 1)
    cluster.run_command("load", "documents", "--replace-where", f"id % 10 < {deleted_tenths}")
    row_count = ROW_COUNT * (10 - deleted_tenths) // 10
    assert fetch_rows(cluster, "SELECT count(*), sum(length(body)) FROM wh.documents") == [
        (row_count, row_count * ROW_BYTES)
    ]
    return cluster


def test_deletion_of_most_rows(start_cluster):
    check_deletion(start_cluster, deleted_tenths=7)


def test_files_after_deletion(start_cluster):
    check_deletion(start_cluster, deleted_tenths=1).run_command("files", "documents")


def test_copy_stays_within_worker_memory(start_cluster):
    cluster = check_deletion(start_cluster, deleted_tenths=7)
    assert max(map(get_peak_memory_mib, cluster.list_pids("worker"))) <= 1024 * 6 // 5


def test_deletion_of_most_rows_control(start_cluster):
    check_deletion(start_cluster, deleted_tenths=1).run_command("compact", "documents")
