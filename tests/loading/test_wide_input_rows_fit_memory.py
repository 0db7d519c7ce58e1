"""A join input with wide rows must not take a worker past its memory limit."""

import re
from pathlib import Path

import duckdb

LIMIT_MIB = 512
# docs/workers.md allows the resident memory to exceed the limit by up to a fifth.
MAX_RESIDENT_MIB = LIMIT_MIB * 6 // 5
SHIPMENTS = "SELECT i AS id, (i % 10)::INTEGER AS item_index, 'code' || i % 7 AS code FROM range(300000) t(i)"


def get_peak_resident_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def check_join(start_cluster, local_rows, local_column, aggregate):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", f"{LIMIT_MIB}MiB")
    cluster.create_table("shipments", SHIPMENTS)
    connection = cluster.connect()
    connection.execute("SET threads = 2")
    path = cluster.directory / "local.data"
    connection.execute(f"COPY ({local_rows}) TO '{path}' (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE 10000)")
    local_input = f"(SELECT id, {local_column} AS value FROM read_parquet('{path}'))"
    try:
        connection.execute(f"SELECT {aggregate} FROM wh.shipments s JOIN {local_input} l USING (id)").fetchall()
    except duckdb.Error as error:
        assert "LIMIT_EXCEEDED" in str(error)  # noqa: PT017 (success is correct too)
    [pid] = cluster.list_pids("worker")
    assert get_peak_resident_mib(pid) <= MAX_RESIDENT_MIB


def check_texts(start_cluster, row_count, repeat_count):
    rows = f"SELECT i AS id, repeat(md5(i::VARCHAR), {repeat_count}) AS note FROM range({row_count}) t(i)"
    check_join(start_cluster, rows, "note", "count_if(contains(l.value, s.code))")


def check_embeddings(start_cluster, row_count, element_count):
    embedding = f"CASE WHEN i % 1000 = 0 THEN list_transform(range({element_count}), x -> x::FLOAT) END"
    rows = f"SELECT i AS id, {embedding} AS embedding FROM range({row_count}) t(i)"
    check_join(start_cluster, rows, f"embedding::FLOAT[{element_count}]", "sum(l.value[s.item_index + 1])")


def test_60000_texts_of_12_kb(start_cluster):
    check_texts(start_cluster, 60_000, 384)


def test_200000_mostly_null_embeddings(start_cluster):
    check_embeddings(start_cluster, 200_000, 1536)


def test_same_bytes_in_short_texts_control(start_cluster):
    check_texts(start_cluster, 1_920_000, 12)


def test_short_embeddings_control(start_cluster):
    check_embeddings(start_cluster, 200_000, 16)


def check_remote_texts(start_cluster, query):
    limit_mib = 1024
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", f"{limit_mib}MiB")
    cluster.create_table("shipments", SHIPMENTS)
    notes = "SELECT i AS id, repeat(md5(i::VARCHAR), 300) AS note FROM range(100000) t(i)"
    cluster.create_table("notes", notes, "--memory-limit", "2GB", "--threads", 2)
    try:
        cluster.connect().execute(query).fetchall()
    except duckdb.Error as error:
        assert "LIMIT_EXCEEDED" in str(error)  # noqa: PT017 (success is correct too)
    [pid] = cluster.list_pids("worker")
    assert get_peak_resident_mib(pid) <= limit_mib * 6 // 5


def test_broadcast_of_remote_texts(start_cluster):
    query = "SELECT count_if(contains(note, code)) FROM wh.shipments JOIN wh.notes USING (id)"
    check_remote_texts(start_cluster, query)


def test_scan_of_remote_texts_control(start_cluster):
    check_remote_texts(start_cluster, "SELECT count_if(contains(note, 'code1')) FROM wh.notes")
