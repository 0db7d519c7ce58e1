"""The main job: the ten freight queries from stock DuckDB, with a writer, concurrent clients and worker failures."""

import functools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.freight.dataset import FreightDataset
from bench.freight.workload import Request, list_queries
from bench.reference import ReferenceDatabase
from bench.writer import create_cluster_writer
from harness.cluster import connect_warehouse, get_last_query, wait_until
from harness.proxy import CountingProxy
from harness.results import assert_results_equal, compute_download_bound, fetch_result

CLIENT_COUNT = 32
QUERIES = {query.name: query for query in list_queries()}


class FreightWarehouse:
    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.dataset = FreightDataset(directory, row_count=4_000_000, seed=11)
        self.dataset.load_tables(cluster)
        self.route_plan_paths = self.dataset.generate_route_plans(range(CLIENT_COUNT))
        self.daily_plan_path = self.dataset.generate_daily_plan(day_count=4)
        self.writer = create_cluster_writer(self.dataset, cluster, interval_seconds=0.2)
        self.reference = ReferenceDatabase(self.dataset)

    def make_request(self, query, analyst=0, date_shift_days=0):
        return Request(query, self.route_plan_paths[analyst], self.daily_plan_path, date_shift_days)

    def run_request(self, connection, request):
        acknowledged_snapshot_id = max(self.writer.snapshot_ids, default=0)
        result = fetch_result(connection, request.render_sql())
        statistics = get_last_query(connection)
        assert statistics["snapshot_id"] >= acknowledged_snapshot_id
        return request, result, statistics

    def check_execution(self, request, result, statistics):
        self.reference.add_batches(len(self.writer.snapshot_ids))
        row_count = self.writer.get_row_count(statistics["snapshot_id"])
        assert_results_equal(result, self.reference.compute_result(request, row_count))

    def run_session(self, executions, stop_event, analyst):
        """Runs all ten queries, then continues until `stop_event` is set."""
        generator = random.Random(analyst)
        queries = generator.sample(list(QUERIES.values()), len(QUERIES))
        snapshot_ids = []
        with self.cluster.connect_client(threads=2, uses_result_cache=True) as connection:
            while len(snapshot_ids) < len(queries) or not stop_event.is_set():
                query = queries[len(snapshot_ids) % len(queries)]
                execution = self.run_request(connection, self.make_request(query, analyst, generator.randrange(31)))
                executions.append(execution)
                snapshot_ids.append(execution[2]["snapshot_id"])
        assert snapshot_ids == sorted(snapshot_ids)

    def check_concurrent_sessions(self, inject_events):
        """Runs the sessions and the writer until `inject_events` returns. Returns each query's statistics."""
        executions = []
        stop_event = threading.Event()
        with self.writer, ThreadPoolExecutor(CLIENT_COUNT) as executor:
            sessions = executor.map(functools.partial(self.run_session, executions, stop_event), range(CLIENT_COUNT))
            try:
                inject_events(executions)
            finally:
                stop_event.set()
                list(sessions)
        for execution in executions:
            self.check_execution(*execution)
        return [statistics for _, _, statistics in executions]


@pytest.fixture(scope="module")
def warehouse(cluster, tmp_path_factory):
    return FreightWarehouse(cluster, tmp_path_factory.mktemp("freight"))


def check_request_on_socket(warehouse, request):
    with CountingProxy(warehouse.cluster.endpoint) as proxy:
        with connect_warehouse(proxy.endpoint, warehouse.cluster.token) as connection:
            _, result, statistics = warehouse.run_request(connection, request)
        assert result.rows
        assert 0 < statistics["bytes_downloaded"] <= proxy.bytes_downloaded <= compute_download_bound(result)
    warehouse.check_execution(request, result, statistics)


@pytest.mark.parametrize("query_name", QUERIES)
def test_query_is_exact_and_within_download_bound(warehouse, query_name):
    check_request_on_socket(warehouse, warehouse.make_request(QUERIES[query_name]))


def test_two_gigabyte_daily_plan(warehouse):
    path = warehouse.dataset.generate_daily_plan()
    try:
        assert path.stat().st_size > 1.9e9
        check_request_on_socket(warehouse, Request(QUERIES["q08"], warehouse.route_plan_paths[0], path))
    finally:
        path.unlink()


def test_concurrent_clients_read_their_reported_snapshots(warehouse):
    def wait_for_snapshots(executions):
        wait_until(lambda: len({statistics["snapshot_id"] for _, _, statistics in executions}) >= 4, 300)

    assert len(warehouse.check_concurrent_sessions(wait_for_snapshots)) >= CLIENT_COUNT * len(QUERIES)


def test_concurrent_clients_survive_worker_kills(warehouse):
    def wait_for_executions(executions):
        expected_count = len(executions) + CLIENT_COUNT
        wait_until(lambda: len(executions) >= expected_count, 300)

    def restart_worker(executions, worker_name):
        """Returns True once a query has been retried. The kill of an idle worker causes no retry."""
        wait_for_executions(executions)
        warehouse.cluster.kill_process(worker_name)
        wait_for_executions(executions)
        warehouse.cluster.start_processes()
        return any(statistics["retry_count"] for _, _, statistics in executions)

    def kill_workers(executions):
        for worker_name in ("worker-0", "worker-1"):
            wait_until(functools.partial(restart_worker, executions, worker_name), 300)

    statistics = warehouse.check_concurrent_sessions(kill_workers)
    assert sum(entry["retry_count"] for entry in statistics) > 0
