"""I1: concurrent spillable aggregates on narrow rows keep a worker within --worker-memory."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import connect_plain_duckdb
from harness.processes import MIB, read_status_bytes
from harness.queries import connect_uncached

MEMORY_LIMIT_MIB = 512
ROW_COUNT = 35_000_000
SCAN_QUERY = "SELECT sum(hash(id, parent_id, amount)) FROM wh.events"
DISTINCT_QUERY = "SELECT count(DISTINCT (amount, parent_id)) FROM wh.events WHERE id < 4000000"
QUERY_COUNT = 24


def measure_peak_mib(start_cluster, tmp_path, session_count):
    """Returns the worker's peak resident memory without its file-backed pages."""
    cluster = start_cluster("--workers", 1, "--worker-threads", 2, "--worker-memory", f"{MEMORY_LIMIT_MIB}MiB")
    path = tmp_path / "events.parquet"
    connect_plain_duckdb(threads=2).execute(f"""
        COPY (SELECT i AS id, i * 7919 % {ROW_COUNT} AS parent_id, i * 31 % 100000007 AS amount
            FROM range({ROW_COUNT}) t(i))
        TO '{path}' (PARQUET_VERSION v2)""")
    cluster.run_command("load", "events", path, "--create", "--threads", 2, "--memory-limit", "1GB")
    for _ in range(2):
        connect_uncached(cluster).execute(SCAN_QUERY).fetchall()  # Fills the column cache.
    connections = [connect_uncached(cluster) for _ in range(QUERY_COUNT)]
    with ThreadPoolExecutor(session_count) as executor:
        for rows in executor.map(lambda connection: connection.execute(DISTINCT_QUERY).fetchall(), connections):
            assert rows == [(4_000_000,)]
    (pid,) = cluster.list_pids("worker")
    resident_mib, file_mib = (read_status_bytes(pid, field) // MIB for field in ("VmHWM", "RssFile"))
    print(f"resident_mib={resident_mib} file_mib={file_mib}")
    return resident_mib - file_mib


def test_twelve_concurrent_aggregates(start_cluster, tmp_path):
    assert measure_peak_mib(start_cluster, tmp_path, session_count=12) <= MEMORY_LIMIT_MIB


def test_sequential_aggregates_control(start_cluster, tmp_path):
    assert measure_peak_mib(start_cluster, tmp_path, session_count=1) <= MEMORY_LIMIT_MIB
