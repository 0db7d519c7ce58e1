"""A streamed `UNION ALL` of a total, detail rows and another aggregate must finish (A2, F2)."""

import subprocess
import sys

import pytest

from harness.cluster import connect_plain_duckdb

CONFIG = {"threads": 3, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
ROW_COUNT = 1500000
TIMEOUT_SECONDS = 120
TOTAL, DETAILS, LARGEST = "SELECT sum(id) FROM '{0}'", "FROM '{0}'", "SELECT max(id) FROM '{0}'"
REMOTE = "SELECT max(id) FROM wh.shipments"
BRANCHES = {"details_in_middle": (TOTAL, DETAILS, LARGEST, REMOTE), "control": (TOTAL, LARGEST, REMOTE, DETAILS)}
# The client is a subprocess, because interrupt() does not end the deadlock.
CLIENT_SCRIPT = f"""
import sys
from harness.cluster import connect_warehouse
print(len(connect_warehouse(sys.argv[1], sys.argv[2], **{CONFIG}).execute(sys.argv[3]).fetchall()))
"""


@pytest.fixture(scope="module")
def path(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", "SELECT range AS id FROM range(100)")
    path = tmp_path_factory.mktemp("local") / "plan.parquet"
    with connect_plain_duckdb(**CONFIG) as connection:
        connection.execute(f"COPY (SELECT range AS id FROM range({ROW_COUNT})) TO '{path}'")
    return path


@pytest.mark.parametrize("name", BRANCHES)
def test_streamed_union_finishes(small_cluster, path, name):
    sql = " UNION ALL ".join(BRANCHES[name]).format(path)
    script = f"import sys; sys.path[:0] = {sys.path}\n{CLIENT_SCRIPT}"
    command = [sys.executable, "-c", script, small_cluster.endpoint, small_cluster.token, sql]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=True)
    assert int(result.stdout) == ROW_COUNT + 3
