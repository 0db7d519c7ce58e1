"""The cluster must apply its predicates before a UDF in a lateral `unnest` or subquery (W3, A2, B1, B5)."""

import pytest

from harness.cluster import get_last_query

QUERIES = {
    "lateral_unnest": "SELECT id, word FROM wh.parcels, unnest(tokenize(note)) t(word) WHERE {}",
    "lateral_subquery": "SELECT id, words FROM wh.parcels, LATERAL (SELECT tokenize(note) AS words) WHERE {}",
    "left_unnest": "SELECT id, word FROM wh.parcels LEFT JOIN unnest(tokenize(note)) t(word) ON true WHERE {}",
    "lateral_range": "SELECT id, n FROM wh.parcels, range(len(tokenize(note))) t(n) WHERE {}",
    "control": "SELECT id, unnest(tokenize(note)) FROM wh.parcels WHERE {}",
}


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    small_cluster.create_table("parcels", "SELECT i AS id, sha256(i::VARCHAR) AS note FROM range(60000) t(i)")
    return small_cluster


def prepare_connection(connection):
    connection.execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    return connection.create_function("tokenize", lambda text: text.split("a"), ["VARCHAR"], "VARCHAR[]")


@pytest.mark.parametrize(("predicate", "row_count"), [("id = 5", 1), ("id < 100", 100)])
@pytest.mark.parametrize("query_name", QUERIES)
def test_only_filtered_rows_are_downloaded(parcels_cluster, query_name, predicate, row_count):
    sql = QUERIES[query_name].format(predicate)
    expected_rows = prepare_connection(parcels_cluster.connect_oracle()).execute(sql).fetchall()
    connection = prepare_connection(parcels_cluster.connect())
    assert sorted(connection.execute(sql).fetchall()) == sorted(expected_rows)
    # The subquery gets a lookup table, so its arguments and then its results are downloaded.
    assert get_last_query(connection)["rows_downloaded"] == row_count * (2 if query_name == "lateral_subquery" else 1)


def assert_equal_to_duckdb(cluster, sql):
    """Returns the number of downloaded rows."""
    expected_rows = prepare_connection(cluster.connect_oracle()).execute(sql).fetchall()
    connection = prepare_connection(cluster.connect())
    assert connection.execute(sql).fetchall() == expected_rows
    return get_last_query(connection)["rows_downloaded"]


@pytest.fixture(scope="module")
def labels_cluster(small_cluster):
    small_cluster.create_table(
        "labels",
        "SELECT i AS id, if(i % 7 = 0, NULL, 'xay') AS note, if(i % 7 = 0, 'none', i::VARCHAR) AS code "
        "FROM range(70) t(i)",
    )
    return small_cluster


def test_predicate_can_fail_on_row_that_join_drops(labels_cluster):
    sql = "SELECT id, word FROM wh.labels, unnest(tokenize(note)) t(word) WHERE code::INTEGER < 7 ORDER BY ALL"
    assert assert_equal_to_duckdb(labels_cluster, sql) == 6 + 10  # The matching rows and the failing rows.


def test_predicate_on_null_extended_side_is_not_repeated(labels_cluster):
    sql = """
        SELECT k, id, word FROM range(65, 75) r(k)
        LEFT JOIN (SELECT id, word FROM wh.labels, unnest(tokenize(note)) t(word)) ON k = id
        WHERE id IS NULL OR id = 66 ORDER BY ALL"""
    assert_equal_to_duckdb(labels_cluster, sql)


def test_volatile_predicate_is_not_repeated(labels_cluster):
    connection = prepare_connection(labels_cluster.connect())
    connection.execute("SET splitplan_disabled_passes = 'tabulate_client_functions'")  # The client then filters.
    connection.execute(QUERIES["lateral_unnest"].replace("parcels", "labels").format("id < random() * 2")).fetchall()
    assert get_last_query(connection)["rows_downloaded"] == 70


@pytest.mark.xfail(strict=True, reason="lateral_udf_blocks_remote_filter")
def test_long_in_list_reaches_cluster(labels_cluster):
    sql = "SELECT id, word FROM wh.labels, unnest(tokenize(note)) t(word) WHERE id IN (1, 3, 5, 8, 13, 22) ORDER BY ALL"
    assert assert_equal_to_duckdb(labels_cluster, sql) == 6
