"""An error from the cluster must be a duckdb.Error, also from Python's relational API."""

import json
import time

import duckdb
import pytest


@pytest.fixture(scope="module", autouse=True)
def create_routes(small_cluster):
    small_cluster.create_table("routes", "SELECT i AS route_id FROM range(10) t(i)")


def check_missing_snapshot(cluster, method_name):
    run_sql = getattr(cluster.connect(), method_name)
    with pytest.raises(duckdb.Error, match="SNAPSHOT_NOT_FOUND"):
        run_sql("FROM wh.routes AT (VERSION => 999999)").fetchall()


def check_expired_token(cluster, method_name):
    result = cluster.run_command("token", "create", f"analyst_{method_name}", "--tables", "routes", "--ttl", "4s")
    run_sql = getattr(cluster.connect(json.loads(result.stdout)["token"]), method_name)
    time.sleep(7)
    with pytest.raises(duckdb.Error, match="UNAUTHENTICATED"):
        run_sql("SELECT count(*) FROM wh.routes").fetchall()


@pytest.mark.parametrize("check_error", [check_missing_snapshot, check_expired_token])
def test_sql_raises_duckdb_error(small_cluster, check_error):
    check_error(small_cluster, "sql")


@pytest.mark.parametrize("check_error", [check_missing_snapshot, check_expired_token])
def test_execute_raises_duckdb_error_control(small_cluster, check_error):
    check_error(small_cluster, "execute")
