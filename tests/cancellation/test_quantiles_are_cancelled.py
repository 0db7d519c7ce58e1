"""I2: a query that is cancelled while it selects quantiles stops using the worker."""

import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness.cluster import manage_clusters, wait_until

# Each quantile takes a pass over most of the values, about 100 s in total.
QUANTILES = str([index / 100_000 for index in range(1, 20_000)])
QUERIES = {
    "ungrouped": f"SELECT quantile_cont(amount, {QUANTILES}) FROM wh.events",
    "distinct": f"SELECT quantile_cont(DISTINCT amount, {QUANTILES}) FROM wh.events",
    "grouped": f"SELECT quantile_cont(amount, {QUANTILES}) FROM wh.events GROUP BY id % 2",
    "cube": f"SELECT quantile_cont(amount, {QUANTILES}), count(DISTINCT id) FROM wh.events GROUP BY CUBE (id % 2)",
    "text": f"SELECT quantile_disc(amount::VARCHAR, {QUANTILES}), string_agg('a') FROM wh.events",
    "window": f"SELECT max(q[1]) FROM (SELECT quantile_cont(amount, {QUANTILES}) OVER () AS q FROM wh.events)",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 1, "--worker-threads", 1, "--worker-memory", "2GiB")
        cluster.create_table("events", "SELECT range AS id, hash(range)::DOUBLE AS amount FROM range(1_000_000)")
        yield cluster


@pytest.mark.parametrize("name", QUERIES)
def test_cancellation_ends_selection(cluster, name):
    worker = psutil.Process(cluster.get_pid("worker-0"))

    def get_cpu_seconds():
        return sum(worker.cpu_times()[:2])

    target_cpu_seconds = get_cpu_seconds() + 3
    with cluster.connect() as connection, ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: connection.execute(QUERIES[name]).fetchall())
        try:
            wait_until(lambda: future.done() or get_cpu_seconds() > target_cpu_seconds)
            assert not future.done(), future.exception()
        finally:
            connection.interrupt()
    cluster.wait_until_idle()
    initial_cpu_seconds = get_cpu_seconds()
    time.sleep(3)
    assert get_cpu_seconds() - initial_cpu_seconds < 1
    with cluster.connect() as connection:
        assert connection.execute("SELECT quantile_disc(id, [0, 1]) FROM wh.events").fetchall() == [([0, 999_999],)]
