"""The encoded form of a local input is reused only while its plan and its files are unchanged."""

import os

import pytest

from harness.cluster import connect_plain_duckdb

pytestmark = pytest.mark.shares_cluster


JOIN_SQL = "SELECT list(label ORDER BY label) FROM wh.numbers JOIN ({}) USING (id)"


@pytest.fixture(scope="module", autouse=True)
def create_table(cluster):
    cluster.load_query("numbers", "SELECT range AS id FROM range(10)", "--create")


def write_labels(path, prefix, row_count=4):
    path.parent.mkdir(exist_ok=True)
    options = "(COMPRESSION uncompressed)" if path.suffix == ".parquet" else ""
    connect_plain_duckdb().execute(
        f"COPY (SELECT range AS id, '{prefix}' || range AS label FROM range({row_count})) TO '{path}' {options}"
    )
    return path


def fetch_labels(client, local_sql):
    return client.execute(JOIN_SQL.format(local_sql)).fetchone()[0]


def is_input_cached(client, local_sql):
    return "Input: cached" in client.execute(f"EXPLAIN ANALYZE {JOIN_SQL.format(local_sql)}").fetchone()[1]


def test_edit_with_the_same_size_and_time_invalidates_the_input(client, tmp_path):
    path = write_labels(tmp_path / "labels.parquet", "a")
    assert [is_input_cached(client, f"FROM '{path}'") for _ in range(2)] == [False, True]
    client.execute(f"PREPARE statement AS {JOIN_SQL.format(f'FROM {str(path)!r}')}")
    assert client.execute("EXECUTE statement").fetchone()[0] == ["a0", "a1", "a2", "a3"]
    status = path.stat()
    path.write_bytes(write_labels(tmp_path / "edited.parquet", "b").read_bytes())
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert path.stat().st_size == status.st_size
    assert client.execute("EXECUTE statement").fetchone()[0] == ["b0", "b1", "b2", "b3"]
    assert fetch_labels(client, f"FROM '{path}'") == ["b0", "b1", "b2", "b3"]


def test_new_file_invalidates_the_input_of_a_glob(client, tmp_path):
    write_labels(tmp_path / "first.parquet", "a", 1)
    local_sql = f"FROM '{tmp_path}/*.parquet'"
    assert [is_input_cached(client, local_sql) for _ in range(2)] == [False, True]
    write_labels(tmp_path / "second.parquet", "b", 1)
    assert fetch_labels(client, local_sql) == ["a0", "b0"]


def test_different_plans_on_the_same_files_do_not_share_an_input(client, tmp_path):
    paths = [write_labels(tmp_path / f"part={prefix}" / "labels.parquet", prefix) for prefix in "ab"]
    first, second = (f"read_parquet('{path}', hive_partitioning = false)" for path in paths)
    csv_file, glob = f"'{write_labels(tmp_path / 'labels.csv', 'c', 2)}'", f"'{tmp_path}/*/*.parquet'"
    statements = [
        *[f"FROM {first} WHERE {test}" for test in ("id < 2", "id < 3", "id IN (0, 3)", "id % 2 = 0", "id % 2 = 1")],
        *[f"FROM {first} WHERE label {test}" for test in ("= 'a1'", "LIKE '%2'", "LIKE '%3'", "IS NOT NULL")],
        *[f"FROM {glob} WHERE part = '{prefix}'" for prefix in "ab"],
        *[f"SELECT id, {name}::VARCHAR AS label FROM {glob}" for name in ("part", "filename", "file_row_number")],
        *[f"FROM {first} {join_type} JOIN {csv_file} USING (id)" for join_type in ("SEMI", "ANTI")],
        *[f"SELECT id, {name}(label) AS label FROM {glob} GROUP BY id" for name in ("min", "max")],
        *[f"FROM {first} UNION ALL FROM {other}" for other in (first, second)],
    ]
    for local_sql in statements * 2:
        (expected,) = client.execute(f"SELECT list(label ORDER BY label) FROM ({local_sql})").fetchone()
        assert fetch_labels(client, local_sql) == expected, local_sql
    assert [sql for sql in statements if not is_input_cached(client, sql)] == []


@pytest.mark.parametrize(
    "clause", ["WHERE label <> get_label(id)", "WHERE id > random()", "USING SAMPLE 90 PERCENT", "LIMIT 2"]
)
def test_unrepeatable_input_is_not_cached(client, tmp_path, clause):
    client.create_function("get_label", lambda value: str(value), ["BIGINT"], "VARCHAR")
    local_sql = f"FROM '{write_labels(tmp_path / 'labels.parquet', 'a')}' {clause}"
    assert [is_input_cached(client, local_sql) for _ in range(2)] == [False, False]


def test_inputs_that_share_ids_are_cached_together(client, tmp_path):
    first, second = (write_labels(tmp_path / f"{name}.parquet", "a") for name in ("first", "second"))
    sql = f"""SELECT label, count(*) FROM (SELECT label FROM wh.numbers JOIN '{first}' USING (id)
              UNION ALL SELECT label FROM wh.numbers JOIN '{second}' USING (id)) GROUP BY 1 ORDER BY 1"""
    for prefix, expected in [("a", [("a0", 2), ("a1", 1)]), ("b", [("a0", 1), ("b0", 1), ("b1", 1)])]:
        write_labels(first, "a", 1)
        write_labels(second, prefix, 2)
        assert [client.execute(sql).fetchall() for _ in range(2)] == [expected, expected]
        assert client.execute(f"EXPLAIN ANALYZE {sql}").fetchone()[1].count("Input: cached") == 2


def test_equal_inputs_of_one_statement_are_encoded_once(client, tmp_path):
    keys = f"SELECT id FROM '{write_labels(tmp_path / 'labels.parquet', 'a')}'"
    sql = f"SELECT count(*) FROM wh.numbers WHERE id IN ({keys}) OR id - 5 IN ({keys})"
    assert client.execute(f"EXPLAIN ANALYZE {sql}").fetchone()[1].count("Input: cached") == 1
    write_labels(tmp_path / "labels.parquet", "a", 3)
    assert client.execute(sql).fetchall() == [(6,)]


def test_large_input_is_shared_with_other_instances(cluster, tmp_path):
    local_sql = f"FROM '{write_labels(tmp_path / 'labels.parquet', 'a', 600_000)}'"
    for is_expected in (False, True):
        with cluster.connect_client() as client:
            assert is_input_cached(client, local_sql) == is_expected
            assert fetch_labels(client, local_sql) == [f"a{index}" for index in range(10)]
            client.execute("SET splitplan_file_cache_bytes = 0")
            assert not is_input_cached(client, local_sql)
