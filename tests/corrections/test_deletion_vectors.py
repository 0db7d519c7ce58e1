"""Corrections that mark rows as deleted instead of rewriting their segments."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bucket import Bucket
from harness.cluster import run_cluster, wait_until

ROWS = """SELECT id, id % 97 AS route, 'code-' || id % 13 AS code, nullif(id % 7, 0) AS amount, id // 1000 AS day
FROM range({}, {}) AS numbers(id)"""
# They use segment statistics, run indexes, cached partial results and a shared broadcast of the table.
QUERIES = [
    "SELECT count(*) FROM {0}",
    "SELECT count(id) FROM {0}",
    "SELECT count(amount) FROM {0}",
    "SELECT min(id) FROM {0}",
    "SELECT max(id) FROM {0}",
    "SELECT min(code), max(route) FROM {0}",
    "SELECT id FROM {0} ORDER BY id DESC LIMIT 1",
    "SELECT id FROM {0} ORDER BY id LIMIT 990",
    "SELECT day, count(*), sum(amount) FROM {0} GROUP BY ALL ORDER BY ALL",
    "SELECT count(*) FROM {0} WHERE route BETWEEN 5 AND 50",
    "SELECT route, count(*), sum(id) FROM {0} JOIN range(0, 97, 5) AS plan(route) USING (route) GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(b.id) FROM {0} AS a JOIN {0} AS b ON a.route * 31 = b.id",
    "FROM {0} ORDER BY id",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("deletions")
    (directory / "settings.json").write_text(json.dumps({"maintenance": {"is_disabled": True}}))
    options = ("--workers", 2, "--worker-threads", 2, "--settings", directory / "settings.json")
    with run_cluster(directory / "cluster", *options) as cluster:
        yield cluster


def list_keys(cluster, table, *options):
    return [url.split("/", 3)[3] for url in cluster.run_command("files", table, *options).stdout.split()]


def list_deleted_rows(cluster, table):
    """Returns the deleted ranges of each segment by its URL."""
    files = map(json.loads, cluster.run_command("files", table, "--deleted-rows").stdout.splitlines())
    return {file["url"]: file["deleted_rows"] for file in files}


def collect_garbage(cluster, snapshot_id):
    def run_collection():
        return json.loads(cluster.run_command("gc", "--retention", 0).stdout)["horizon_snapshot_id"]

    wait_until(lambda: run_collection() == snapshot_id)


def test_queries_equal_duckdb_after_each_correction(cluster, client):
    generator = random.Random(1)
    cluster.load_query("orders", ROWS.format(0, 4000), "--create", "--partition-by", "day", "--cluster-by", "route")
    client.execute(f"CREATE TABLE expected AS {ROWS.format(0, 4000)}")
    urls = list_deleted_rows(cluster, "orders").keys()

    def check_queries():
        for sql in QUERIES:
            expected_rows = client.execute(sql.format("expected")).fetchall()
            assert client.execute(sql.format("wh.orders")).fetchall() == expected_rows, sql

    check_queries()
    for predicate in ("id IN (0, 3999)", "route IN (10, 96)", "code = 'code-0'", "amount IS NULL AND day = 1"):
        cluster.load_files("orders", "--replace-where", predicate)
        client.execute(f"DELETE FROM expected WHERE {predicate}")
        check_queries()
    for amount in range(2):
        predicate = f"id IN {tuple(generator.sample(range(4000), 100))}"
        changed_rows = f"SELECT * REPLACE ({amount}::BIGINT AS amount) FROM ({ROWS.format(0, 4000)}) WHERE {predicate}"
        cluster.load_query("orders", changed_rows, "--merge-on", "id")
        client.execute(f"DELETE FROM expected WHERE {predicate}; INSERT INTO expected {changed_rows}")
        check_queries()
    deleted_rows = list_deleted_rows(cluster, "orders")
    assert all(deleted_rows[url] for url in urls)

    cluster.run_command("compact", "orders")
    assert not any(list_deleted_rows(cluster, "orders").values())
    check_queries()


def test_vector_spans_row_groups_until_it_is_too_large(cluster, client):
    cluster.load_query("large", "FROM range(2500000) AS numbers(id)", "--create", "--cluster-by", "id")
    predicates = ["id BETWEEN 1000000 AND 2100000 OR id = 2499999", "id % 50 = 0", "id > 100"]
    urls = list(list_deleted_rows(cluster, "large"))
    for index, expected_ranges in enumerate([[[1000000, 2100001], [2499999, 2500000]], [], []]):
        cluster.load_files("large", "--replace-where", predicates[index])
        ((url, ranges),) = list_deleted_rows(cluster, "large").items()
        assert (url in urls, ranges) == (index == 0, expected_ranges)
        urls.append(url)
        expected = f"range(2500000) AS numbers(id) WHERE NOT ({' OR '.join(predicates[: index + 1])})"
        sums = [client.execute(f"SELECT count(*), sum(id) FROM {rows}").fetchall() for rows in ("wh.large", expected)]
        assert sums[0] == sums[1]


def test_predicate_is_not_evaluated_on_deleted_rows(cluster, client):
    names = "file_row_number, file_index, is_live, column_1"
    rows = f"FROM (SELECT if(n = 0, 'bad', n::VARCHAR), n, false, 9 FROM range(10) AS numbers(n)) AS t({names})"
    cluster.load_query("texts", rows, "--create")
    cluster.load_files("texts", "--replace-where", "file_index = 0")
    cluster.load_files("texts", "--replace-where", "file_row_number::INTEGER = column_1 AND NOT is_live")
    assert list(list_deleted_rows(cluster, "texts").values()) == [[[0, 1], [9, 10]]]
    sql = "SELECT sum(file_row_number::INTEGER) FROM wh.texts WHERE file_row_number::INTEGER > 0"
    assert client.execute(sql).fetchall() == [(36,)]


def test_concurrent_deletions_from_one_segment_all_apply(cluster, client):
    cluster.load_query("contended", ROWS.format(0, 100), "--create")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda key: cluster.load_files("contended", "--replace-where", f"id = {key}"), range(12)))
    assert client.execute("SELECT count(*), min(id) FROM wh.contended").fetchall() == [(88, 12)]


def test_listed_files_omit_deleted_rows_while_their_snapshot_is_retained(cluster, client, plain_duckdb, tmp_path):
    def read_ids(key):
        (tmp_path / "file.parquet").write_bytes(Bucket(cluster).get_object(key))
        return [row[0] for row in plain_duckdb.read_parquet(str(tmp_path / "file.parquet")).fetchall()]

    cluster.load_query("listed", ROWS.format(0, 10), "--create")
    snapshot_id = cluster.load_files("listed", "--replace-where", "id = 0")["snapshot_id"]
    cluster.load_files("listed", "--replace-where", "id = 1")
    (first_key,), (second_key,) = list_keys(cluster, "listed", "--snapshot", snapshot_id), list_keys(cluster, "listed")
    assert (read_ids(first_key), read_ids(second_key)) == (list(range(1, 10)), list(range(2, 10)))

    rollback = json.loads(cluster.run_command("table", "rollback", "listed", "--snapshot", snapshot_id).stdout)
    assert client.execute(f"SELECT sum(id) FROM wh.listed AT (VERSION => {snapshot_id + 1})").fetchall() == [(44,)]
    collect_garbage(cluster, rollback["snapshot_id"])
    assert read_ids(first_key) == list(range(1, 10))
    assert second_key not in Bucket(cluster).list_keys(".parquet")
    assert client.execute("SELECT count(*), sum(id) FROM wh.listed").fetchall() == [(9, 45)]
