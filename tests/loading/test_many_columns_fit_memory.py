"""The copy of a corrected segment with many columns must stay within the worker's memory limit."""

from harness.cluster import connect_plain_duckdb
from harness.configuration import start_small_cluster
from harness.processes import get_peak_memory_mib
from harness.queries import fetch_rows

COLUMN_COUNT = 4000
ROW_COUNT = 5000
MAX_PEAK_MIB = 1024 * 6 // 5


def check_worker_memory(start_cluster, deleted_tenths):
    cluster = start_small_cluster(start_cluster)
    path = cluster.directory / "answers.parquet"
    columns = ", ".join(f"(i % {index + 2})::VARCHAR AS c{index}" for index in range(COLUMN_COUNT))
    with connect_plain_duckdb(threads=1, memory_limit="4GB", max_temp_directory_size="1GB") as connection:
        connection.execute(f"COPY (SELECT i AS id, {columns} FROM range({ROW_COUNT}) t(i)) TO '{path}'")
    cluster.run_command("load", "answers", path, "--create", "--memory-limit", "3GB", "--threads", 1)
    cluster.run_command("load", "answers", "--replace-where", f"id % 10 < {deleted_tenths}")
    assert fetch_rows(cluster, "SELECT count(*) FROM wh.answers") == [(ROW_COUNT * (10 - deleted_tenths) // 10,)]
    peak_mib = max(map(get_peak_memory_mib, cluster.list_pids("worker")))
    print(f"peak_mib={peak_mib}")
    assert peak_mib <= MAX_PEAK_MIB


def test_copy_of_many_columns_stays_within_worker_memory(start_cluster):
    check_worker_memory(start_cluster, deleted_tenths=6)


def test_deletion_without_copy_control(start_cluster):
    check_worker_memory(start_cluster, deleted_tenths=1)
