"""A statement that `keys_only` refuses must not corrupt the client's heap (PA3, C6, C7)."""

import subprocess
import sys

import pytest

from harness.cluster import EXTENSION_PATH, REPOSITORY_ROOT

CLIENT = """
import sys
import duckdb, splitplan
extension_path, policy, sql = sys.argv[1:]
config = {"threads": 2, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
connection = splitplan.connect(config=config, extension_path=extension_path)
connection.execute("CREATE TABLE plan AS SELECT range AS route_id, range + 2 AS rate FROM range(10)")
connection.execute(f"SET splitplan_upload_policy = '{policy}'")
for _ in range(100):
    try:
        connection.execute(sql).fetchall()
        assert policy == "as_needed"
    except duckdb.Error as error:
        assert policy == "keys_only" and "UPLOAD_POLICY_VIOLATION" in str(error), error
"""
VIOLATING_SQL = "SELECT sum(weight * rate) FROM wh.shipments JOIN plan USING (route_id)"


def make_recursive_sql(join_count):
    joins = " ".join(f"LEFT JOIN plan p{index} ON p{index}.route_id = n + {index}" for index in range(join_count))
    rates = "".join(f" + coalesce(p{index}.rate, 0)" for index in range(join_count))
    return f"""
        WITH RECURSIVE steps(n) AS (SELECT 0::BIGINT UNION ALL SELECT n + 1{rates} FROM steps {joins} WHERE n < 3)
        FROM steps UNION ALL {VIOLATING_SQL}"""


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("shipments", "SELECT range % 10 AS route_id, range AS weight FROM range(100)")
    return small_cluster


def run_client(cluster, policy, sql, has_thread_cache):
    """Without glibc's per-thread cache, malloc detects the write to a freed block also for the smallest plan."""
    tunables = {} if has_thread_cache else {"GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}
    arguments = [sys.executable, "-c", CLIENT, str(EXTENSION_PATH), policy, sql]
    environment = cluster.environment | tunables | {"PYTHONPATH": str(REPOSITORY_ROOT / "python")}
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr[-300:]


@pytest.mark.parametrize(("join_count", "has_thread_cache"), [(0, False), (4, True), (8, True)])
def test_refused_statement_with_a_recursive_cte(warehouse, join_count, has_thread_cache):
    run_client(warehouse, "keys_only", make_recursive_sql(join_count), has_thread_cache)


def test_permitted_statement_control(warehouse):
    run_client(warehouse, "as_needed", make_recursive_sql(8), has_thread_cache=False)


def test_refused_statement_without_recursion_control(warehouse):
    run_client(warehouse, "keys_only", VIOLATING_SQL, has_thread_cache=False)
