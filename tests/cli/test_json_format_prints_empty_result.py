"""`splitplan sql --format json` must print one array for each result, also for an empty one."""

import json

import pytest

pytestmark = pytest.mark.shares_cluster


@pytest.fixture(scope="module", autouse=True)
def create_routes(small_cluster):
    small_cluster.create_table("routes", "SELECT 1 AS route_id")


def run_two_queries(cluster, first_route_id):
    script = f"FROM wh.routes WHERE route_id = {first_route_id}; FROM wh.routes WHERE route_id = 1"
    output = cluster.run_command("sql", "--format", "json", "-c", script).stdout
    return [json.loads(line) for line in output.splitlines()]


def test_empty_result_is_an_array(small_cluster):
    assert run_two_queries(small_cluster, 2) == [[], [{"route_id": 1}]]


def test_nonempty_results_control(small_cluster):
    assert run_two_queries(small_cluster, 1) == [[{"route_id": 1}], [{"route_id": 1}]]


@pytest.mark.parametrize("table", ["wh.routes", "routes"], ids=["attached", "deferred"])
def test_only_queries_print_an_array(small_cluster, table):
    script = f"""
        CREATE TABLE local_routes (route_id INTEGER); INSERT INTO local_routes VALUES (2); FROM local_routes LIMIT 0;
        FROM {table} WHERE route_id = 2; SET threads = 1; PREPARE find AS FROM {table} WHERE route_id = $1;
        EXECUTE find(2); EXECUTE find(1); PIVOT {table} ON route_id;
        BEGIN; FROM {table} JOIN local_routes USING (route_id); COMMIT; PRAGMA disable_profiling"""
    output = small_cluster.run_command("sql", "--format", "json", "-c", script).stdout
    assert [json.loads(line) for line in output.splitlines()] == [[], [], [], [{"route_id": 1}], [{"1": 1}], []]
