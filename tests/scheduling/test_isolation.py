"""P7: an expensive query neither stops another user's queries nor exceeds a worker's limits, and can be cancelled."""

import contextlib
import json
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import psutil
import pytest

from harness.cluster import connect_warehouse, list_open_paths, run_cluster, wait_until

MEMORY_LIMIT_BYTES = 512 << 20
MAX_QUERY_DISK_BYTES = 600 << 20
EVENT_COUNT = 3_000_000
COUNT_PAIRS = "SELECT count(a.note || b.note) FROM wh.events a"

ENDLESS_QUERIES = {
    "slow_vector": "SELECT sum(levenshtein(repeat(note, 100), repeat(note, 101))) FROM wh.events",
    "slow_call": "SELECT levenshtein(repeat('a', 999_999 + id), repeat('b', 999_999)) FROM wh.stores WHERE id = 1",
    "backtracking": "SELECT count(*) FROM wh.stores WHERE repeat('a', 200 + id) LIKE repeat('%a', 30) || '_b'",
    "nested_loop": "SELECT count(*) FROM wh.events a JOIN wh.events b ON a.id + b.id < a.id // 2 - b.id",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {
        "worker": {"max_query_disk_bytes": MAX_QUERY_DISK_BYTES},
        "coordinator": {"unread_result_timeout_seconds": 2},
    }
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings_path.write_text(json.dumps(settings))
    arguments = ("--workers", 1, "--worker-threads", 1, "--worker-memory", MEMORY_LIMIT_BYTES)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments, "--settings", settings_path) as running_cluster:
        running_cluster.load_query("stores", "SELECT range AS id FROM range(2000)", "--create")
        running_cluster.load_query(
            "events",
            f"""SELECT range AS id, if(range % 10 < 9, 0, range) AS skewed_id, hash(range) AS visitor,
                       repeat('a', 40) || range % 100 AS note FROM range({EVENT_COUNT})""",
            "--create",
        )
        yield running_cluster


@pytest.fixture
def client(cluster):
    with cluster.connect_client(threads=1) as connection:
        yield connection


@pytest.fixture(scope="module")
def other_token(cluster):
    return cluster.create_token("other")


def get_cpu_seconds(cluster):
    return sum(psutil.Process(cluster.get_pid("worker-0")).cpu_times()[:2])


@contextlib.contextmanager
def run_endless_query(cluster, token, sql, cpu_seconds):
    """Enters once the worker has spent `cpu_seconds` on `sql`. On exit, cancels it and checks that it stops."""
    target_cpu_seconds = get_cpu_seconds(cluster) + cpu_seconds
    with connect_warehouse(cluster.endpoint, token, threads=1) as connection, ThreadPoolExecutor(1) as executor:
        future = executor.submit(connection.execute, sql)
        try:
            wait_until(lambda: future.done() or get_cpu_seconds(cluster) > target_cpu_seconds)
            yield
            assert not future.done(), future.exception()
        finally:
            connection.interrupt()
    cluster.wait_until_idle()
    initial_cpu_seconds = get_cpu_seconds(cluster)
    time.sleep(1.5)
    assert get_cpu_seconds(cluster) - initial_cpu_seconds < 1


@pytest.mark.parametrize("name", ENDLESS_QUERIES)
def test_endless_query_yields_and_can_be_cancelled(cluster, client, other_token, name):
    with run_endless_query(cluster, other_token, ENDLESS_QUERIES[name], cpu_seconds=1.5):
        assert client.execute("SELECT sum(id % 2) FROM wh.stores").fetchall() == [(1000,)]


@pytest.mark.parametrize(
    "expression",
    [
        "strlen(repeat('ab', 1_000_000 + id))",
        "len(range(1_000_000 + id))",
        "strlen(format('{:' || 1_000_000_000 + id || '}', id))",
        "damerau_levenshtein(repeat('a', 30_000 + id), repeat('b', 30_000))",
    ],
)
def test_large_allocation_fails_only_its_query(cluster, client, expression):
    with pytest.raises(duckdb.Error, match="LIMIT_EXCEEDED"):
        client.execute(f"SELECT max({expression}) FROM wh.stores")
    with open(f"/proc/{cluster.get_pid('worker-0')}/status") as status:
        kibibytes = {line.split()[0]: int(line.split()[1]) for line in status if line.endswith("kB\n")}
    assert 1024 * (kibibytes["VmHWM:"] - kibibytes["RssFile:"]) < MEMORY_LIMIT_BYTES * 4 // 3


@pytest.mark.parametrize("group_count", [400_000, 1_500_000])
def test_aggregate_does_not_wait_for_the_grant_of_an_endless_join(cluster, client, other_token, group_count):
    join = """SELECT count(*) FILTER (levenshtein(a.note, b.note) > 1)
              FROM wh.events a JOIN wh.events b ON a.id // 100_000 = b.id // 100_000"""
    aggregate = f"""SELECT count(*), max(total) FROM (
                        SELECT sum(id) + count(*) AS total FROM wh.events WHERE id < {group_count} GROUP BY visitor)"""
    with run_endless_query(cluster, other_token, join, cpu_seconds=4):
        assert client.execute(aggregate).fetchall() == [(group_count, group_count)]


@pytest.mark.parametrize(
    ("sql", "expected_count"),
    [
        (f"{COUNT_PAIRS} JOIN wh.events b ON a.id = b.skewed_id", EVENT_COUNT),
        (f"{COUNT_PAIRS} JOIN wh.events b ON b.id = a.skewed_id", EVENT_COUNT),
        (f"{COUNT_PAIRS} FULL JOIN wh.events b ON a.id = b.skewed_id", EVENT_COUNT),
        ("SELECT count(*) FROM wh.events a WHERE id < 0 OR id IN (SELECT skewed_id FROM wh.events)", 300_001),
    ],
    ids=["right_side", "left_side", "full_join", "mark_join"],
)
def test_join_with_a_frequent_key(client, sql, expected_count):
    assert client.execute(sql).fetchall() == [(expected_count,)]


def has_spill_files(cluster):
    return any("spill" in path.parts for path in list_open_paths(cluster.get_pid("worker-0")))


def test_spill_beyond_the_query_limit_fails(cluster, client):
    # DuckDB can compress spill files, so the sort key is incompressible.
    sort_key = "list_transform(range(36), x -> hash(xor(visitor, x::UBIGINT)))"
    sql = f"SELECT max(id) FROM (SELECT lag(id) OVER (ORDER BY {sort_key}) AS id FROM wh.events)"
    with pytest.raises(duckdb.Error, match=f"LIMIT_EXCEEDED.*max_query_disk_bytes={MAX_QUERY_DISK_BYTES}"):
        client.execute(sql)
    wait_until(lambda: not has_spill_files(cluster))


def test_unread_result_is_freed_and_can_be_resumed(cluster, client):
    client.execute("SELECT id, md5(visitor::VARCHAR), md5(id::VARCHAR) FROM wh.events")
    first_rows = client.fetchmany(10)
    cluster.wait_until_idle()
    wait_until(lambda: not has_spill_files(cluster))
    assert len(first_rows) + len(client.fetchall()) == EVENT_COUNT
