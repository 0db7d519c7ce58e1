"""A client of the previous release gets the right answer from an upgraded cluster, or VERSION_MISMATCH."""

import json

import pytest

from harness.cluster import BINARY_PATH, manage_clusters
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.releases import get_old_binary_path

ROWS_QUERY = """SELECT range AS n, TIMESTAMP '2026-03-01' + INTERVAL (range) HOUR AS shipped_at,
                       ['ab', 'AB', 'b'][range % 3 + 1] AS code, range * 100 AS weight FROM range(72)"""
QUERIES = {
    "date_trunc": ("SELECT count(*) FROM wh.shipments WHERE date_trunc('day', shipped_at) <= DATE '2026-03-02'", 48),
    "try_cast": ("SELECT count(*) FROM wh.shipments WHERE TRY_CAST(weight AS TINYINT) > 5", 1),
    "collation": ("SELECT count(*) FROM (SELECT code COLLATE NOCASE, count(*) FROM wh.shipments GROUP BY ALL)", 2),
}
CSV_VALUES = {"long_decimal": "1234567890123456789.12"}


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start_cluster:
        cluster = start_cluster(*ONE_WORKER_OPTIONS)
        cluster.create_table("shipments", ROWS_QUERY)
        yield cluster


def check_value(cluster, binary_path, query, expected_value):
    result = run_binary(binary_path, cluster.environment, "sql", "--format", "json", "-c", query, check=False)
    assert result.returncode == 0, result.stderr
    assert list(json.loads(result.stdout)[0].values()) == [expected_value]


def is_client_refused(cluster, binary_path):
    result = run_binary(binary_path, cluster.environment, "sql", "-c", "FROM wh.shipments", check=False)
    return "VERSION_MISMATCH" in result.stderr


def check_load(cluster, binary_path, table_name, text):
    path = cluster.directory / f"{table_name}.csv"
    path.write_text(f"amount\n{text}\n")
    if run_binary(binary_path, cluster.environment, "load", table_name, path, "--create", check=False).returncode == 0:
        check_value(cluster, BINARY_PATH, f"SELECT amount::VARCHAR FROM wh.{table_name}", text)


@pytest.mark.parametrize("query_name", QUERIES)
def test_query_of_old_client_is_right_or_refused(warehouse, query_name):
    if not is_client_refused(warehouse, get_old_binary_path()):
        check_value(warehouse, get_old_binary_path(), *QUERIES[query_name])


@pytest.mark.parametrize("value_name", CSV_VALUES)
def test_load_of_old_client_is_exact_or_refused(warehouse, value_name):
    check_load(warehouse, get_old_binary_path(), f"old_{value_name}", CSV_VALUES[value_name])


def test_releases_print_different_versions():
    assert len({run_binary(path, None, "--version").stdout for path in (BINARY_PATH, get_old_binary_path())}) == 2


@pytest.mark.parametrize("query_name", QUERIES)
def test_query_of_new_client_control(warehouse, query_name):
    check_value(warehouse, BINARY_PATH, *QUERIES[query_name])


@pytest.mark.parametrize("value_name", CSV_VALUES)
def test_load_of_new_client_control(warehouse, value_name):
    check_load(warehouse, BINARY_PATH, f"new_{value_name}", CSV_VALUES[value_name])
