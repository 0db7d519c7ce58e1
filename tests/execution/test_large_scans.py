"""Scans that are planned from the statistics of subtrees, and that get their tasks in batches."""

import json

import pytest

from harness.cluster import get_last_query, run_cluster

SEGMENT_COUNT = 200
ROWS = f"""SELECT id::INTEGER AS id, printf('code-%05d', id) AS code, DATE '2020-01-01' + id::INTEGER AS day,
    id / 4 AS ratio, if(id % 9 > 0 AND id >= 20, id * 7919 % 2000, NULL) AS amount
FROM range({10 * SEGMENT_COUNT}) AS numbers(id)"""
QUERIES = [
    "SELECT count(*), count(amount), min(amount), max(amount), min(code), max(id) FROM {}",
    "SELECT id FROM {} ORDER BY id DESC LIMIT 3",
    "SELECT amount FROM {} ORDER BY amount DESC LIMIT 25",
    "SELECT amount FROM {} ORDER BY amount NULLS FIRST LIMIT 300",
    "SELECT id % 7, sum(amount) FROM {} GROUP BY ALL",
    "SELECT count(*) FROM (FROM {} WHERE amount > 5 LIMIT 1500)",
    "FROM {} WHERE id BETWEEN 333 AND 1666",
    "FROM {} WHERE amount = 77",
    "FROM {}",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("large_scans")
    settings = {"coordinator": {"scan_batch_segments": 40}, "maintenance": {"is_disabled": True}}
    (directory / "settings.json").write_text(json.dumps(settings))
    options = ("--workers", 2, "--worker-threads", 2, "--settings", directory / "settings.json")
    with run_cluster(directory / "cluster", *options) as cluster:
        cluster.load_query("events", ROWS, "--create", "--partition-by", "id // 10")
        cluster.load_files("events", "--replace-where", "id IN (1000, 1999)")
        yield cluster


@pytest.mark.parametrize("is_corrected", [False, True])
@pytest.mark.parametrize("sql", QUERIES)
def test_result_equals_duckdb(client, sql, is_corrected):
    expected = client.execute(sql.format(f"({ROWS} WHERE NOT {is_corrected} OR id NOT IN (1000, 1999))")).fetchall()
    actual = client.execute(sql.format(f"wh.events AT (VERSION => {1 + is_corrected})")).fetchall()
    assert sorted(actual, key=repr) == sorted(expected, key=repr)


def test_repeated_scan_takes_every_batch_from_the_result_cache(client):
    for hit_count in (0, 150):
        assert client.execute("SELECT sum(1) FROM wh.events WHERE id < 1500").fetchall() == [(1499,)]
        statistics = get_last_query(client)
        assert (statistics["segments_pruned"], statistics["result_cache_hit_count"]) == (50, hit_count)


@pytest.mark.parametrize("key", ["id", "id::BIGINT AS id", "code", "day", "ratio", "code, day"])
def test_uploaded_keys_prune_every_segment_without_a_key(client, key):
    client.execute(f"CREATE TABLE keys AS SELECT {key} FROM ({ROWS}) WHERE id % 30 = 9")
    client.execute("INSERT INTO keys DEFAULT VALUES")
    assert client.execute("SELECT count(*) FROM wh.events NATURAL JOIN keys").fetchall() == [(67,)]
    assert get_last_query(client)["segments_scanned"] == 67
