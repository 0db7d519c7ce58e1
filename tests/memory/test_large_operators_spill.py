"""Joins and aggregates that plain DuckDB completes in less memory than one worker has must spill, not fail."""

import pytest

from harness.cluster import connect_plain_duckdb, manage_clusters

ROWS_SQL = """
    SELECT i AS id, i % 1000 AS category, md5(i::VARCHAR) AS digest
    FROM range(6000000) source(i)"""
DISTINCT_SQL = "SELECT category % 10, count(DISTINCT digest) FROM {0} WHERE id < 900000 GROUP BY {1} ORDER BY ALL"
QUERIES = {
    "join_with_or": (
        "SELECT count(*) FROM {0} a JOIN {0} b ON a.id = b.id AND (a.digest = b.digest OR a.category < b.category)"
    ),
    "join_with_predicate": (
        "SELECT count(b.id) FROM {0} a LEFT JOIN {0} b ON a.id = b.id AND a.digest || b.digest LIKE '%aa%'"
    ),
    "distinct_count_under_rollup": DISTINCT_SQL.replace("{1}", "ROLLUP (category % 10)"),
}
CONTROL_QUERIES = {
    "join": "SELECT count(*), max(a.digest || b.digest) FROM {0} a JOIN {0} b ON a.id = b.id",
    "distinct_count": DISTINCT_SQL.replace("{1}", "category % 10"),
}


@pytest.fixture(scope="module")
def warehouse(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        cluster = start("--workers", 2, "--worker-threads", 1, "--worker-memory", "768MiB")
        cluster.create_table("events", ROWS_SQL, "--memory-limit", "1GB")
        yield cluster


def assert_equal_to_duckdb(cluster, sql):
    oracle = connect_plain_duckdb(threads=1, memory_limit="400MiB", temp_directory=str(cluster.directory / "oracle"))
    # DuckDB 1.4.3 runs this LEFT JOIN in quadratic time. The inner join has the same count(b.id).
    oracle_sql = sql.replace("LEFT JOIN", "JOIN").format(f"'{cluster.directory}/events.parquet'")
    expected = oracle.execute(oracle_sql).fetchall()
    connection = cluster.connect().execute("SET splitplan_statement_timeout_seconds = 120")
    assert connection.execute(sql.format("wh.events")).fetchall() == expected


@pytest.mark.parametrize("query_name", QUERIES)
def test_query_spills(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, QUERIES[query_name])


@pytest.mark.parametrize("query_name", CONTROL_QUERIES)
def test_query_spills_control(warehouse, query_name):
    assert_equal_to_duckdb(warehouse, CONTROL_QUERIES[query_name])


def count_first_matches(cluster, key_sql):
    sql = f"""SELECT count(*), max(left_digest), max(right_digest) FROM (
                  SELECT a.digest AS left_digest, b.digest AS right_digest
                  FROM wh.events a JOIN wh.events b ON a.{key_sql} = b.{key_sql} LIMIT 1000)"""
    return cluster.connect().execute("SET splitplan_statement_timeout_seconds = 120").execute(sql).fetchone()[0]


def test_frequent_key_on_both_sides(warehouse):
    assert count_first_matches(warehouse, "id // 6000000") == 1000


def test_rare_keys_control(warehouse):
    assert count_first_matches(warehouse, "id // 6") == 1000


@pytest.mark.parametrize("join_type", ["LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
def test_multipass_join_keeps_unmatched_rows(warehouse, join_type):
    # Each key has two rows on each side, which are far apart, so their matches are found in different passes.
    rows = "(SELECT id, nullif(id % 3000000, 7) AS key, digest FROM {0})"
    sides = (
        f"{rows} a {{1}} JOIN {rows} b ON a.key = b.key AND a.digest || b.digest LIKE '%a%a%a%a%a%' AND a.id <> b.id"
    )
    pairs = f"SELECT a.id AS left_id, b.id AS right_id FROM {sides}"
    path = f"'{warehouse.directory}/events.parquet'"
    oracle = connect_plain_duckdb(threads=2)
    oracle.execute(f"CREATE TABLE pairs AS {pairs.format(path, 'INNER')}")
    unmatched_left = "SELECT range, NULL FROM range(6000000) WHERE range NOT IN (SELECT left_id FROM pairs)"
    unmatched_right = "SELECT NULL, range FROM range(6000000) WHERE range NOT IN (SELECT right_id FROM pairs)"
    expected_rows = {
        "LEFT": f"FROM pairs UNION ALL {unmatched_left}",
        "RIGHT": f"FROM pairs UNION ALL {unmatched_right}",
        "FULL": f"FROM pairs UNION ALL {unmatched_left} UNION ALL {unmatched_right}",
        "SEMI": "SELECT DISTINCT left_id, NULL FROM pairs",
        "ANTI": unmatched_left,
    }[join_type]
    actual_rows = pairs.replace("b.id AS", "NULL AS") if join_type in ("SEMI", "ANTI") else pairs
    checksum = "SELECT count(*), sum(hash(left_id, right_id::BIGINT)) FROM ({}) result(left_id, right_id)"
    actual = warehouse.connect().execute(checksum.format(actual_rows.format("wh.events", join_type))).fetchall()
    assert actual == oracle.execute(checksum.format(expected_rows)).fetchall()
