"""Queries whose data exceeds a worker's memory limit finish with exact results, and no worker exceeds that limit."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb, list_open_paths, run_cluster, wait_until
from harness.results import assert_results_equal, fetch_result

MEMORY_LIMIT_BYTES = 512 << 20
MAX_PEAK_BYTES = MEMORY_LIMIT_BYTES * 6 // 5  # docs/workers.md
# A single 8-byte column exceeds the limit.
ROW_COUNT = 70_000_000

QUERIES = {
    "fact_to_fact_join": """
        SELECT count(*), sum(xor(child.amount, parent.amount))
        FROM wh.events child JOIN wh.events parent ON child.parent_id = parent.id""",
    "median": "SELECT median(amount // 200) FROM wh.events",
    "median_of_distinct_values": "SELECT median(amount) FROM wh.events",
    "percentile_of_doubles": "SELECT quantile_cont(bucket::DOUBLE, 0.95) FROM wh.events",
    "discrete_percentile": "SELECT quantile_disc(bucket, 0.95) FROM wh.events",
    "summaries_of_many_string_groups": """
        SELECT count(*), sum(hash(groups)) FROM (
            SELECT (id % 1000000)::VARCHAR, count(DISTINCT bucket), median(bucket)
            FROM wh.events WHERE id < 3000000 GROUP BY 1) groups""",
    "grouped_quantile": "SELECT id % 200, quantile_disc(amount, 0.9) FROM wh.events GROUP BY 1 ORDER BY 1",
}


@pytest.fixture(scope="module")
def events_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "events.parquet"
    with connect_plain_duckdb(threads=4) as connection:
        connection.execute(f"""
            COPY (SELECT range AS id, (range * 7919) % {ROW_COUNT} AS parent_id, (range * 31) % 100000007 AS amount,
                         range // 1000 AS bucket
                  FROM range({ROW_COUNT})) TO '{path}' (PARQUET_VERSION v2)""")
    yield path
    path.unlink()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, events_path):
    arguments = ("--workers", 2, "--worker-threads", 2, "--worker-memory", MEMORY_LIMIT_BYTES)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        running_cluster.load_files("events", events_path, "--create")
        yield running_cluster


@pytest.fixture
def reference(plain_duckdb, events_path):
    plain_duckdb.execute(f"CREATE SCHEMA wh; CREATE VIEW wh.events AS FROM '{events_path}'")
    return plain_duckdb


@pytest.fixture(autouse=True)
def check_worker_resources(cluster):
    yield
    for pid in cluster.list_pids("worker"):
        kibibytes = dict(re.findall(r"(\w+):\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()))
        # The kernel can reclaim the file-backed pages of libraries.
        assert 1024 * (int(kibibytes["VmHWM"]) - int(kibibytes["RssFile"])) < MAX_PEAK_BYTES
        wait_until(lambda pid=pid: not has_spill_files(pid))


def has_spill_files(pid):
    return any("spill" in path.parts for path in list_open_paths(pid))


@pytest.mark.parametrize("name", QUERIES)
def test_query_larger_than_worker_memory(client, reference, name):
    assert_results_equal(fetch_result(client, QUERIES[name]), fetch_result(reference, QUERIES[name]))


def test_concurrent_large_queries_share_the_limit(cluster, reference):
    sql = "SELECT count(DISTINCT (amount, parent_id)) FROM wh.events WHERE id < 4000000"

    def run_query(_):
        with cluster.connect_client(threads=1) as connection:
            return fetch_result(connection, sql)

    expected = fetch_result(reference, sql)
    with ThreadPoolExecutor(12) as executor:
        for actual in executor.map(run_query, range(12)):
            assert_results_equal(actual, expected)


def test_state_that_cannot_spill_fails_only_its_query(client):
    with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
        client.execute("SELECT entropy(amount) FROM wh.events").fetchall()
    assert client.execute("SELECT max(abs(id)) FROM wh.events").fetchall() == [(ROW_COUNT - 1,)]
