"""A prepared `pragma_table_info` of a remote table must list that table's columns."""

import json
import subprocess
import sys

import pytest

from harness.cluster import EXTENSION_PATH

# The client can crash, so it runs in a process of its own.
CLIENT_PROGRAM = """
import json, sys
import duckdb

extension_path, endpoint, *statements = sys.argv[1:]
connection = duckdb.connect(config={"allow_unsigned_extensions": True, "autoinstall_known_extensions": False})
connection.execute(f"LOAD '{extension_path}'; ATTACH 'splitplan:{endpoint}' AS wh")
for statement in statements:
    rows = connection.execute(statement).fetchall()
print(json.dumps(rows))
"""
QUERY = "SELECT name FROM pragma_table_info('wh.shipments')"


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("routes", "SELECT 1 AS route_id")
    small_cluster.create_table("shipments", "SELECT 1 AS shipment_id, 2 AS weight_kg")
    return small_cluster


def assert_column_names(cluster, *statements):
    command = [sys.executable, "-c", CLIENT_PROGRAM, EXTENSION_PATH, cluster.endpoint, *statements]
    environment = {**cluster.environment, "MALLOC_PERTURB_": "165"}  # glibc overwrites freed memory.
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout) == [["shipment_id"], ["weight_kg"]]


def test_prepared_table_info(warehouse):
    assert_column_names(warehouse, f"PREPARE list_columns AS {QUERY}", "EXECUTE list_columns")


def test_unprepared_table_info_control(warehouse):
    assert_column_names(warehouse, QUERY)


def test_prepared_table_info_in_uploaded_input(warehouse):
    query = f"{QUERY} WHERE name NOT IN (SELECT route_id::VARCHAR FROM wh.routes) ORDER BY cid"
    assert_column_names(warehouse, f"PREPARE list_columns AS {query}", "SHOW ALL TABLES", "EXECUTE list_columns")
