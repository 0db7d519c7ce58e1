"""A shuffled join of tables with deleted rows equals plain DuckDB's, also if a worker dies in one of its tasks."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import connect_plain_duckdb, run_cluster, wait_until
from harness.metrics import fetch_metrics
from harness.queries import connect_uncached

ROWS = """SELECT i AS id, nullif(hash(i) % 30000, 7)::INTEGER AS key, ['a', NULL, 'a long label'][1 + i % 3] AS label
          FROM range(40000) source(i)"""
# Scattered rows, a part of one segment, and a whole segment.
DELETION = "DELETE FROM wh.items WHERE id % 7 = 3 OR id BETWEEN 5000 AND 19999"
JOIN_METRIC = 'splitplan_fast_path_uses_total{name="radix_joins"}'
WORKER_NAMES = ["worker-0", "worker-1", "worker-2"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings = {"max_broadcast_bytes": 1, "max_gather_rows": 1, "row_cost_factor": 1000}
    settings_path.write_text(json.dumps({"coordinator": settings}))
    arguments = ("--workers", len(WORKER_NAMES), "--worker-threads", 1, "--settings", settings_path)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster:
        cluster.load_query("items", ROWS, "--create", "--partition-by", "id // 10000")
        with cluster.connect_client() as client:
            client.execute(DELETION)
        yield cluster


@pytest.fixture(scope="module")
def oracle():
    with connect_plain_duckdb() as connection:
        yield connection.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.items AS {ROWS}; {DELETION}")


def count_join_tasks(cluster, worker_names):
    addresses = [process["metrics_address"] for process in cluster.processes if process["name"] in worker_names]
    return sum(fetch_metrics(address).get(JOIN_METRIC, 0) for address in addresses)


@pytest.mark.parametrize("join_type", ["INNER", "LEFT", "FULL", "SEMI", "ANTI"])
@pytest.mark.parametrize("condition", ["a.key = b.id", "a.key = b.key AND a.label IS NOT DISTINCT FROM b.label"])
def test_deleted_rows_do_not_match(cluster, oracle, join_type, condition):
    columns = "a" if join_type in ("SEMI", "ANTI") else "a, b"
    sql = f"SELECT count(*), sum(hash({columns})) FROM wh.items a {join_type} JOIN wh.items b ON {condition}"
    initial_count = count_join_tasks(cluster, WORKER_NAMES)
    with connect_uncached(cluster) as client:
        assert client.execute(sql).fetchall() == oracle.execute(sql).fetchall()
    assert count_join_tasks(cluster, WORKER_NAMES) > initial_count


def test_retried_join_task_yields_each_row_once(cluster, oracle):
    # The digest reads both sides, so it prolongs the join's tasks.
    sql = """SELECT count(*), sum(hash(a, b, md5(repeat(concat(a.id, b.id), 500))))
             FROM wh.items a FULL JOIN wh.items b ON a.key = b.id"""
    expected = oracle.execute(sql).fetchall()
    retry_prefix = "splitplan_task_retries_total"
    (address,) = (process["metrics_address"] for process in cluster.processes if process["role"] == "coordinator")

    def count_retries():
        return sum(value for name, value in fetch_metrics(address).items() if name.startswith(retry_prefix))

    def kill_worker_during_join():
        """Returns false if the worker's task had finished first."""
        initial_counts = {name: count_join_tasks(cluster, [name]) for name in WORKER_NAMES}
        with connect_uncached(cluster) as client, ThreadPoolExecutor(1) as executor:
            result = executor.submit(lambda: client.execute(sql).fetchall())
            name, *_ = wait_until(
                lambda: [name for name in WORKER_NAMES if count_join_tasks(cluster, [name]) > initial_counts[name]]
            )
            initial_retry_count = count_retries()
            cluster.kill_process(name)
            try:
                assert result.result() == expected
            finally:
                cluster.start_processes()
        return count_retries() > initial_retry_count

    wait_until(kill_worker_during_join, timeout_seconds=600)
