"""A join that restarts with eager spilling must still match text keys of 0, 11 or 12 bytes (B3, A1, A7, I3)."""

import pytest

from harness.cluster import manage_clusters

ROW_COUNT = 600_000
KEY_COUNT = 50_000
PINGS_SQL = f"""SELECT printf('MSKU%07d', i % {KEY_COUNT}) AS container,
    printf('MSK%07d', i % {KEY_COUNT}) AS short_code,
    printf('MSKU%08d', i % {KEY_COUNT}) AS long_code,
    CASE WHEN i % {KEY_COUNT} = 0 THEN '' ELSE short_code END AS optional_code,
    i AS seen_at, repeat(md5(i::VARCHAR), 8) AS note
    FROM range({ROW_COUNT}) r(i)"""
PREVIOUS_PING_SQL = """SELECT count(*), count(previous.seen_at), max({payload})
    FROM wh.pings ping ASOF LEFT JOIN wh.pings previous
    ON ping.{key} = previous.{key} AND ping.seen_at > previous.seen_at"""


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
        cluster.create_table("pings", PINGS_SQL)
        yield cluster


def check_previous_pings(cluster, key, payload="previous.note"):
    sql = PREVIOUS_PING_SQL.format(key=key, payload=payload)
    expected_row = cluster.connect_oracle().execute(sql).fetchone()
    assert expected_row[:2] == (ROW_COUNT, ROW_COUNT - KEY_COUNT)
    assert cluster.connect().execute(sql).fetchone() == expected_row


@pytest.mark.parametrize("key", ["container", "long_code"])
def test_key_of_11_or_12_bytes(warehouse, key):
    check_previous_pings(warehouse, key)


def test_empty_key(warehouse):
    check_previous_pings(warehouse, "optional_code")


def test_key_of_10_bytes_control(warehouse):
    check_previous_pings(warehouse, "short_code")


def test_join_that_fits_in_memory_control(warehouse):
    check_previous_pings(warehouse, "container", payload="previous.seen_at")


@pytest.mark.parametrize("key", ["container", pytest.param("short_code", id="control")])
def test_range_join(warehouse, key):
    sql = f"""SELECT count(*), max(a.note || b.note) FROM wh.pings a JOIN wh.pings b
        ON a.{key} >= b.{key} AND a.{key} <= b.{key} || '' WHERE a.seen_at % 2 = 0"""
    assert warehouse.connect().execute(sql).fetchone()[0] == ROW_COUNT // 2 * ROW_COUNT // KEY_COUNT


@pytest.mark.parametrize("join", ["ASOF JOIN", "JOIN"])
def test_local_join_keeps_the_order_of_keys(warehouse, join):
    keys = ["", "a", "a\0", "a\1", "ab", "abcdefghijk", "abcdefghijkl", "abcdefghijklm"]
    pairs = [(left, right) for index, left in enumerate(keys) for right in keys[:index]]
    connection = warehouse.connect()
    connection.execute("CREATE TABLE keys AS SELECT unnest(?) AS key", [[*keys, None]])
    connection.execute("SET asof_loop_join_threshold = 0; SET nested_loop_join_threshold = 0")
    connection.execute("SET debug_force_external = true")
    sql = f"SELECT a.key, b.key FROM keys a {join} keys b ON a.key > b.key WHERE (SELECT count(*) FROM wh.pings) > 0"
    assert sorted(connection.execute(sql).fetchall()) == (pairs if join == "JOIN" else list(dict(pairs).items()))
