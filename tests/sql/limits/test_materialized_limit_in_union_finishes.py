"""A streamed `UNION ALL` of detail rows between two filtered `LIMIT`s must finish (A2, F2, I2)."""

import subprocess
import sys

import pytest

from harness.cluster import connect_plain_duckdb

CONFIG = {"threads": 3, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
ROW_COUNT = 1500000
TIMEOUT_SECONDS = 120
INTERRUPT_SECONDS = 100
BRANCHES = {
    "filter_above_limit": "FROM (FROM '{path}' LIMIT 20) WHERE id % 2 = {remainder}",
    "control": "FROM '{path}' WHERE id < 20 AND id % 2 = {remainder}",
}
# The client is a subprocess, because interrupt() does not end the deadlock.
CLIENT_SCRIPT = f"""
import sys, threading
from harness.cluster import connect_warehouse
connection = connect_warehouse(sys.argv[1], sys.argv[2], **{CONFIG})
timer = threading.Timer({INTERRUPT_SECONDS}, connection.interrupt)
timer.daemon = True
timer.start()
print(len(connection.execute(sys.argv[3]).fetchall()))
"""


@pytest.fixture(scope="module")
def path(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", f"SELECT range AS id FROM range({ROW_COUNT})")
    path = tmp_path_factory.mktemp("local") / "plan.parquet"
    with connect_plain_duckdb(**CONFIG) as connection:
        connection.execute(f"COPY (SELECT range AS id FROM range({ROW_COUNT})) TO '{path}'")
    return path


@pytest.mark.parametrize("name", BRANCHES)
def test_streamed_union_finishes(small_cluster, path, name):
    first, last = (BRANCHES[name].format(path=path, remainder=remainder) for remainder in (0, 1))
    sql = f"({first}) UNION ALL FROM wh.shipments UNION ALL ({last})"
    script = f"import sys; sys.path[:0] = {sys.path}\n{CLIENT_SCRIPT}"
    command = [sys.executable, "-c", script, small_cluster.endpoint, small_cluster.token, sql]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=True)
    assert int(result.stdout) == ROW_COUNT + 20
