"""A `UNION ALL` of aggregates that exceed `memory_limit` must answer or raise an error, not crash the client."""

import subprocess
import sys

import pytest

from harness.cluster import connect_plain_duckdb

RUN_COUNT = 6
TIMEOUT_SECONDS = 60
MEMORY_LIMITS = {"small_memory_limit": "300MB", "control": "2GB"}
BRANCH = (
    "SELECT md5((id + {index})::VARCHAR) AS s, count(*) AS n FROM '{path}' WHERE id < 600000"
    " GROUP BY 1 HAVING hash(s, n) % 1000 = 0"
)
CLIENT_SCRIPT = """
import sys, threading, duckdb
from harness.cluster import connect_warehouse
endpoint, token, memory_limit, temp_directory, sql = sys.argv[1:]
connection = connect_warehouse(endpoint, token, threads=2, memory_limit=memory_limit,
                               temp_directory=temp_directory, max_temp_directory_size="1GB")
timer = threading.Timer(2, connection.interrupt)
timer.start()
try:
    connection.execute(sql).fetchall()
except (duckdb.OutOfMemoryException, duckdb.InterruptException):
    pass
timer.cancel()
"""


@pytest.fixture(scope="module")
def path(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", "SELECT range AS id FROM range(5000)")
    path = tmp_path_factory.mktemp("local") / "plan.parquet"
    with connect_plain_duckdb(threads=2, memory_limit="1GB", max_temp_directory_size="1GB") as connection:
        connection.execute(f"COPY (SELECT range AS id FROM range(1500000)) TO '{path}'")
    return path


# The crash depends on a race between two threads.
OPEN_BUG = pytest.mark.xfail(
    reason="union_of_spilling_groups_crashes_client", raises=(AssertionError, subprocess.TimeoutExpired)
)


@pytest.mark.parametrize("name", [pytest.param("small_memory_limit", marks=OPEN_BUG), "control"])
def test_client_does_not_crash(small_cluster, path, tmp_path, name):
    branches = [BRANCH.format(index=index, path=path) for index in range(5)]
    sql = " UNION ALL ".join([*branches, "SELECT 'x', count(*) FROM wh.shipments"])
    script = f"import sys; sys.path[:0] = {sys.path}\n{CLIENT_SCRIPT}"
    arguments = [small_cluster.endpoint, small_cluster.token, MEMORY_LIMITS[name], tmp_path / "spill", sql]
    for _ in range(RUN_COUNT):
        result = subprocess.run([sys.executable, "-c", script, *arguments], timeout=TIMEOUT_SECONDS, check=False)
        assert result.returncode == 0
