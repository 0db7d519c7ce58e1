"""Tries the limits of docs/limits.md from both sides, with a cap on each process's memory and each command's time."""

import os
import resource

import pytest

from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, run_cluster
from harness.grpc_client import call_method, encode_field

MEMORY_CAP = (4 << 30, 4 << 30)
TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--worker-threads", 1, "--worker-memory", "2GiB")
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as capped_cluster:
        for pid in capped_cluster.list_pids("worker") + capped_cluster.list_pids("coordinator"):
            resource.prlimit(pid, resource.RLIMIT_DATA, MEMORY_CAP)
        capped_cluster.load_query("numbers", "SELECT range AS n FROM range(2000)", "--create")
        yield capped_cluster


def get_outcome(cluster, *arguments):
    """Returns "OK" or the error text, after checking that the cluster still works."""
    result = cluster.run_command(
        *arguments,
        check=False,
        timeout=TIMEOUT_SECONDS,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, MEMORY_CAP),
    )
    assert result.returncode in (0, 1), result.stderr
    cluster.run_command("cluster", "status", "--data-dir", cluster.data_directory)
    return result.stderr[:500] if result.returncode else "OK"


def combine_pairwise(items, template):
    """Builds a balanced tree, which stays within DuckDB's limit on expression depth."""
    if len(items) == 1:
        return items[0]
    middle = len(items) // 2
    return template.format(combine_pairwise(items[:middle], template), combine_pairwise(items[middle:], template))


def make_union(branch_template, branch_count):
    union = combine_pairwise([branch_template.format(index) for index in range(branch_count)], "({}) UNION ALL ({})")
    return f"SELECT sum(n) FROM ({union})"


def make_long_literal(byte_count):
    return f"SELECT count(*) FROM wh.numbers WHERE md5(n::VARCHAR) = '{'x' * byte_count}'"


def make_nested_expression(depth):
    return f"SELECT count(*) FROM wh.numbers WHERE {'sin(' * depth}n{')' * depth} > 0"


def make_operators(operator_count):
    return make_union("SELECT n + 1 AS n FROM wh.numbers WHERE n = {}", operator_count // 4)


def make_nested_joins(join_count):
    joins = (f"LEFT JOIN range({index}, 999) k{index} ON n = k{index}.range" for index in range(join_count))
    return f"SELECT count(*) FROM wh.numbers {' '.join(joins)}"


def make_columns(column_count):
    return f"SELECT {', '.join(f'n + {index}' for index in range(column_count))} FROM wh.numbers WHERE n = 1"


def make_wide_rows(row_bytes):
    return f"CREATE TEMP TABLE copied AS SELECT repeat('x', {row_bytes} + n) FROM wh.numbers"


@pytest.mark.parametrize(
    ("make_sql", "accepted_size", "refused_size"),
    [
        (make_long_literal, 15 << 20, 17 << 20),
        (make_nested_expression, 900, 1010),
        (make_operators, 4900, 7000),
        (make_nested_joins, 128, 129),
        (make_columns, 10_000, 10_001),
        (make_wide_rows, 120_000, 140_000),
    ],
)
def test_query_limit(cluster, tmp_path, make_sql, accepted_size, refused_size):
    for size, expected_outcome in ((refused_size, "LIMIT_EXCEEDED"), (accepted_size, "OK")):
        (tmp_path / "query.sql").write_text(f"SET threads = 2; SET max_expression_depth = 5000;\n{make_sql(size)}")
        assert expected_outcome in get_outcome(cluster, "sql", "--format", "csv", "-f", tmp_path / "query.sql")


def test_default_download_limit(cluster):
    for repeat_count, expected_outcome in ((2000, "DOWNLOAD_LIMIT_EXCEEDED"), (30, "OK")):  # 32 MB per repetition.
        tables = f"wh.numbers a, wh.numbers b, (FROM wh.numbers WHERE n < {repeat_count}) c"
        rows = f"SELECT hash(a.n + 2000 * b.n + 4_000_000 * c.n) FROM {tables}"
        sql = f"SET threads = 2; CREATE TEMP TABLE copied AS {rows}"
        assert expected_outcome in get_outcome(cluster, "sql", "-c", sql)


@pytest.mark.parametrize(
    ("make_load", "accepted_size", "refused_size", "error_code"),
    [
        (lambda size: ("SELECT 1 AS n", "t" * size), 255, 256, "LIMIT_EXCEEDED"),
        (lambda size: (f"SELECT 1 AS {'c' * size}", "long_schema"), 250_000, 270_000, "LIMIT_EXCEEDED"),
        (lambda size: (f"SELECT {{{'f' * size}: 1}} AS s", "long_type"), 65_000, 66_000, "LIMIT_EXCEEDED"),
        (lambda size: (f"SELECT {'{a: ' * size}1{'}' * size} AS s", "deep_struct"), 64, 65, "LIMIT_EXCEEDED"),
        (lambda size: (f"SELECT {'[' * size}1{']' * size} AS s", "deep_list"), 16, 17, "LIMIT_EXCEEDED"),
        (lambda size: ("SELECT 1 AS n", "batches", "--batch-id", "b" * size), 256, 257, "INVALID_ARGUMENT"),
    ],
    ids=["table_name", "schema", "column_type", "struct_depth", "list_depth", "batch_id"],
)
def test_load_limit(cluster, tmp_path, make_load, accepted_size, refused_size, error_code):
    for size, expected_outcome in ((refused_size, error_code), (accepted_size, "OK")):
        assert expected_outcome in load_rows(cluster, tmp_path / "input.parquet", *make_load(size))


def load_rows(cluster, path, sql, table_name, *arguments):
    with connect_plain_duckdb(threads=1) as connection:
        connection.execute(f"COPY ({sql}) TO '{path}'")
    return get_outcome(cluster, "load", table_name, path, "--create", "--memory-limit", "1GB", *arguments)


def test_too_many_partitions_are_refused_before_any_is_stored(cluster, tmp_path):
    segment_keys = set(Bucket(cluster).list_keys(".parquet"))
    load_arguments = ("SELECT range AS n FROM range(10001)", "partitions", "--partition-by", "n")
    assert "LIMIT_EXCEEDED" in load_rows(cluster, tmp_path / "input.parquet", *load_arguments)
    assert set(Bucket(cluster).list_keys(".parquet")) <= segment_keys


def test_argument_that_is_not_utf8_is_not_retried(cluster, tmp_path):
    load_arguments = ("SELECT 1 AS n", "batches", "--batch-id", os.fsdecode("café".encode("latin-1")))
    assert "INVALID_ARGUMENT" in load_rows(cluster, tmp_path / "input.parquet", *load_arguments)


def test_csv_row_limit(cluster, tmp_path):
    for row_bytes, expected_outcome in ((2_200_000, "INVALID_INPUT"), (1_900_000, "OK")):
        sql = f"SELECT range AS n, repeat('x', {row_bytes}) AS note FROM range(3)"
        assert expected_outcome in load_rows(cluster, tmp_path / "input.csv", sql, "long_rows")


def test_token_limits(cluster):
    table_names = [f"{index:0200}" for index in range(340)]
    assert "LIMIT_EXCEEDED" in get_outcome(cluster, "token", "create", "user", "--tables", *table_names)
    assert "INVALID_ARGUMENT" in get_outcome(cluster, "token", "create", "u" * 129, "--tables", "*")
    assert get_outcome(cluster, "token", "create", "u" * 128, "--tables", *table_names[:300]) == "OK"


def test_message_limit(cluster):
    def send_message(byte_count):
        unknown_field = encode_field(15, bytes(byte_count - 5))
        return call_method(cluster, "QueryService/ListQueries", unknown_field).error

    assert "larger than max" in send_message((256 << 20) + 1)
    assert not send_message(256 << 20)


@pytest.mark.parametrize(("row_count", "is_accepted"), [(400_000, True), (900_000, False)])
def test_local_input_size(cluster, row_count, is_accepted):
    keys = f"SELECT (hash(range) >> 1)::BIGINT FROM range({row_count})"
    sql = f"SET splitplan_max_input_bytes = 4000000; FROM wh.numbers WHERE n IN ({keys})"
    assert ("OK" if is_accepted else "LIMIT_EXCEEDED") in get_outcome(cluster, "sql", "-c", sql)
