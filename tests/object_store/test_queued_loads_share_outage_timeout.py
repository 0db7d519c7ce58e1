"""While the object store is paused, a query that needs many columns must end within 180 s (F2)."""

import threading
import time

import duckdb
import pytest

from harness.configuration import start_small_cluster
from harness.processes import pause_process

LIMIT_SECONDS = 180
COLUMN_COUNT = 200


def test_query_on_many_columns(start_cluster):
    cluster = start_small_cluster(start_cluster)
    names = [f"value_{index}" for index in range(COLUMN_COUNT)]
    columns = ", ".join(f"hash(i, {index}) % 100 AS {name}" for index, name in enumerate(names))
    cluster.create_table("readings", f"SELECT {columns} FROM range(1000) t(i)")
    connection = cluster.connect()
    (pid,) = cluster.list_pids("object_store")
    query = f"SELECT {', '.join(f'sum({name} % 7)' for name in names)} FROM wh.readings"
    connection.execute(f"EXPLAIN {query}").fetchall()
    timer = threading.Timer(LIMIT_SECONDS, connection.interrupt)
    with pause_process(pid):
        timer.start()
        start_time = time.monotonic()
        with pytest.raises(duckdb.Error, match="UNAVAILABLE"):
            connection.execute(query).fetchall()
        timer.cancel()
        assert time.monotonic() - start_time < LIMIT_SECONDS
