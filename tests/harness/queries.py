"""Runs queries through Python DuckDB, once or as background load."""

import contextlib
import threading
import time

import duckdb
import pytest

from harness.cluster import EXTENSION_PATH, connect_plain_duckdb

SHIPMENTS_SQL = """
    SELECT i::INTEGER AS id, (i % 3)::INTEGER AS route, i % 2 = 0 AS is_late, (i // 3)::INTEGER AS day_number,
           (i * 7 % 11)::INTEGER AS weight_kg, nullif(i * 13 % 17, 3)::INTEGER AS pallets
    FROM range(30) t(i)"""


def connect_endpoint(cluster, endpoint):
    """Returns a connection that attaches the warehouse as wh through endpoint."""
    connection = connect_plain_duckdb(allow_unsigned_extensions=True, threads=2)
    connection.execute(f"LOAD '{EXTENSION_PATH}'")
    connection.execute(f"ATTACH 'splitplan:{endpoint}' AS wh (TOKEN '{cluster.state['token']}')")
    return connection


def check_raw_download_is_refused(connection, recording_proxy, sql):
    """Checks that sql fails before it downloads a row. Returns its rows under the setting that the error names."""
    recording_proxy.reset_counters()
    with pytest.raises(duckdb.Error, match=r"DOWNLOAD_LIMIT_EXCEEDED.*raw rows.*SET splitplan_max_download_bytes"):
        connection.execute(sql).fetchall()
    assert recording_proxy.bytes_downloaded <= 64 << 10
    return connection.execute("SET splitplan_max_download_bytes = 1_000_000_000").execute(sql).fetchall()


def connect_uncached(cluster, token=None):
    connection = cluster.connect(token)
    connection.execute("SET threads = 2; SET splitplan_result_cache = false")
    return connection


@contextlib.contextmanager
def repeat_queries(sessions):
    """Repeats each (connection, query) in a thread. Yields a list of (duration_seconds, rows or error)."""
    stop_event = threading.Event()
    outcomes = []

    def run_session(connection, query):
        while not stop_event.is_set():
            start_time = time.monotonic()
            try:
                result = connection.execute(query).fetchall()
            except duckdb.Error as error:
                result = error
                stop_event.wait(0.1)
            if not stop_event.is_set():
                outcomes.append((time.monotonic() - start_time, result))

    threads = [threading.Thread(target=run_session, args=session) for session in sessions]
    for thread in threads:
        thread.start()
    try:
        yield outcomes
    finally:
        stop_event.set()
        while any(thread.is_alive() for thread in threads):
            for connection, _ in sessions:
                connection.interrupt()
            time.sleep(0.1)


def fetch_rows(cluster, sql):
    """Runs sql on a new connection, which has no cached schema."""
    with cluster.connect() as client:
        return client.execute(sql).fetchall()


def fetch_rows_in_utc(cluster, sql):
    connection = cluster.connect()
    connection.execute("SET TimeZone = 'UTC'")
    return connection.execute(sql).fetchall()


def assert_same_rows(cluster, sql, reference_sql):
    """Compares sql on the cluster with reference_sql on unoptimized DuckDB. Both can read wh.shipments and plan."""
    if not (cluster.directory / "shipments.parquet").exists():
        cluster.create_table("shipments", SHIPMENTS_SQL)
    connection, oracle = cluster.connect(), cluster.connect_oracle()
    oracle.execute("PRAGMA disable_optimizer")
    for session in (connection, oracle):
        session.execute("SET TimeZone = 'UTC'; CREATE TABLE plan AS FROM (VALUES (0), (1), (2), (9)) t(route)")
    rows = connection.execute(f"FROM ({sql}) ORDER BY ALL").fetchall()
    expected_rows = oracle.execute(f"FROM ({reference_sql}) ORDER BY ALL").fetchall()
    assert rows == expected_rows, f"rows={rows}, expected_rows={expected_rows}"


def fetch_sorted_rows(connection, sql):
    return sorted(connection.execute(sql).fetchall(), key=repr)


def get_used_views(connection):
    return connection.execute("SELECT materialized_views FROM splitplan_last_query()").fetchone()[0]
