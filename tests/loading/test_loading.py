"""`splitplan load` and the commands that change or compact a table."""

import gzip
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness.catalog import wait_for_client_lease_renewals
from harness.cluster import BINARY_PATH, run_cluster, wait_until
from harness.results import assert_results_equal, fetch_result

EVENTS_SQL = """
    SELECT i AS id, (hash(i) % 100)::SMALLINT AS kind, DATE '2026-01-01' + (i % 90)::INTEGER AS day,
           nullif('text ' || i % 7, 'text 0') AS note, (i / 8)::DECIMAL(20, 3) AS amount, [i, NULL] AS items,
           {{'a b': i / 3, 'c': md5(i::VARCHAR)::UUID}} AS detail, MAP {{'key': i}} AS attributes,
           to_json(i) AS document, encode('é' || i) AS content, make_timestamp_ns(i) AS created_at
    FROM range({}, {}) source(i)"""
CODES_SQL = "SELECT i AS id, [NULL, 'text ' || i, i::VARCHAR][i % 3 + 1] AS code FROM range(3000) source(i)"
LAYOUT = ("--partition-by", "date_trunc('month', day)", "--cluster-by", "kind, id")


def write_file(path, text):
    path.write_text(text)
    return path


def assert_table_equals(client, table, expected_sql):
    expected = fetch_result(client, f"FROM ({expected_sql}) ORDER BY id")
    assert_results_equal(fetch_result(client, f"FROM wh.{table} ORDER BY id"), expected)


def assert_fails(cluster, arguments, *expected_texts):
    result = cluster.run_command(*arguments, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert all(text in result.stderr for text in expected_texts), result.stderr


@contextmanager
def start_long_load(cluster, plain_duckdb, directory):
    """Yields a load of 500 segments into table `long_load` once it has begun to store them."""
    path = directory / "input.parquet"
    plain_duckdb.sql("SELECT range AS id FROM range(500000)").write_parquet(str(path))
    command = [
        BINARY_PATH,
        "load",
        "long_load",
        path,
        "--create",
        "--partition-by",
        "id % 500",
        "--temp-dir",
        directory,
    ]
    with subprocess.Popen(command, env=cluster.get_environment()) as process:
        wait_until(lambda: list(directory.glob("splitplan-*/*.parquet")))
        yield process


@pytest.mark.parametrize(("table", "layout"), [("plain", ()), ("clustered", LAYOUT[2:]), ("partitioned", LAYOUT)])
def test_rows_survive_loading_and_compaction(cluster, client, table, layout):
    for begin in range(0, 15000, 5000):
        commit = cluster.load_query(table, EVENTS_SQL.format(begin, begin + 5000), "--create", *layout)
        assert commit["row_count"] == 5000
    assert_table_equals(client, table, EVENTS_SQL.format(0, 15000))
    compaction = json.loads(cluster.run_command("compact", table).stdout)
    assert compaction["removed_segment_count"] == 3 * compaction["added_segment_count"] > 0
    assert_table_equals(client, table, EVENTS_SQL.format(0, 15000))


def test_batch_id_applies_once(cluster, client, tmp_path):
    path = write_file(tmp_path / "batch.csv", "id\n1\n")
    arguments = ("batches", path, "--create", "--batch-id", "first")
    with ThreadPoolExecutor() as pool:
        commits = list(pool.map(lambda _: cluster.load_files(*arguments), range(4)))
    assert commits == [cluster.load_files(*arguments)] * 4
    path.write_text("id\n2\n")
    assert_fails(cluster, ("load", *arguments), "BATCH_ID_REUSED")
    assert_table_equals(client, "batches", "SELECT 1::BIGINT AS id")


def test_bad_input_commits_nothing(cluster, client, tmp_path):
    valid_path = write_file(tmp_path / "valid.csv", "id,weight\n1,2\n")
    assert_fails(cluster, ("load", "strict", valid_path), "TABLE_NOT_FOUND")
    assert_fails(cluster, ("load", "strict", valid_path, "--create", "--column-type", "id=INTERVAL"), "UNSUPPORTED")
    cluster.load_files("strict", valid_path, "--create")
    load = ("load", "strict", valid_path)
    lossy_path = write_file(tmp_path / "lossy.csv", "id,weight\n" + "1,2\n" * 200000 + "2,2.5\n")
    assert_fails(cluster, (*load, lossy_path), "INVALID_INPUT", "lossy.csv", "weight", "2.5")
    ragged_path = write_file(tmp_path / "ragged.csv", "id,weight\n" + "1,2\n" * 200000 + "7,8,9\n")
    assert_fails(cluster, (*load, ragged_path), "INVALID_INPUT", "ragged.csv", "200002", "7,8,9")
    assert_fails(cluster, (*load, write_file(tmp_path / "narrow.csv", "id\n1\n")), "SCHEMA_MISMATCH", "weight")
    assert_fails(cluster, (*load, write_file(tmp_path / "broken.parquet", "PAR1")), "INVALID_INPUT", "broken.parquet")
    assert_fails(cluster, (*load, tmp_path / "absent.csv"), "INVALID_ARGUMENT", "absent.csv")
    assert_fails(cluster, (*load, "--cluster-by", "id"), "SCHEMA_MISMATCH")
    for predicate in ("", "random() < 0.5", "list_transform([id], x -> random())[1] < 0.5", "id IN (SELECT 1)"):
        assert_fails(cluster, (*load, "--replace-where", predicate), "INVALID_ARGUMENT")
    assert_fails(cluster, (*load, "--replace-where", "('x' || id)::INTEGER = 1"), "INVALID_INPUT")
    assert client.execute("FROM wh.strict").fetchall() == [(1, 2)]


def test_csv_options_globs_and_gzip(cluster, client, tmp_path):
    write_file(tmp_path / "part-1.csv", "1;2,5\n;\n")
    (tmp_path / "part-2.csv.gz").write_bytes(gzip.compress(b"2;NA\r\n"))
    options = ("--no-header", "--skip-empty-rows", "--decimal-separator", ",", "--null-text", "NA")
    cluster.load_files("exports", *options, tmp_path / "part-*", "--create", "--delimiter", ";")
    assert client.execute("FROM wh.exports ORDER BY ALL").fetchall() == [(1, 2.5), (2, None)]


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_truncated_compressed_file_is_refused(cluster, plain_duckdb, tmp_path, extension):
    path = tmp_path / f"ids.csv.{extension}"
    plain_duckdb.execute(f"COPY (SELECT hash(range) // 2 AS id FROM range(500000)) TO '{path}'")
    assert cluster.load_files(extension, path, "--create")["row_count"] == 500000
    path.write_bytes(path.read_bytes()[:-100000])
    assert_fails(cluster, ("load", extension, path), "INVALID_INPUT", path.name)


def test_utf16_file_with_leading_zeros(cluster, client, tmp_path):
    path = tmp_path / "unicode.txt"
    path.write_text("code\tname\r\n007\tMüller\r\n", encoding="utf-16")
    cluster.load_files("codes", path, "--create")
    assert client.execute("FROM wh.codes").fetchall() == [("007", "Müller")]
    path.write_text("code,name\n008,Meier\n009,Weber\n", encoding="utf-16-le")
    assert_fails(cluster, ("load", "codes", path), "INVALID_INPUT", "--encoding")


def test_header_alone_creates_an_empty_table(cluster, client, tmp_path):
    path = write_file(tmp_path / "empty.csv", "id\n")
    assert cluster.load_files("empty", path, "--create", "--column-type", "id=INTEGER")["row_count"] == 0
    assert_table_equals(client, "empty", "SELECT 1 AS id LIMIT 0")


def test_replace_where_leaves_older_snapshots_unchanged(cluster, client):
    original_sql, added_sql = EVENTS_SQL.format(0, 3000), EVENTS_SQL.format(3000, 3100)
    snapshot_id = cluster.load_query("corrected", original_sql, "--create", *LAYOUT)["snapshot_id"]
    predicate = "day BETWEEN '2026-01-31' AND '2026-02-01' AND note <> 'text 1'"
    cluster.load_query("corrected", added_sql, "--replace-where", predicate)
    expected_sql = f"FROM ({original_sql}) WHERE ({predicate}) IS NOT TRUE UNION ALL {added_sql}"
    assert_table_equals(client, "corrected", expected_sql)
    cluster.load_files("corrected", "--replace-where", "true")
    assert_table_equals(client, "corrected", f"{original_sql} LIMIT 0")
    assert_table_equals(client, f"corrected AT (VERSION => {snapshot_id})", original_sql)


def test_failing_try_in_partition_by_changes_no_column(cluster, client):
    cluster.load_query("partitioned_codes", CODES_SQL, "--create", "--partition-by", "TRY(code::INTEGER) % 2")
    assert_table_equals(client, "partitioned_codes", CODES_SQL)


def test_failing_try_in_replace_where_changes_no_column(cluster, client):
    cluster.load_query("replaced_codes", CODES_SQL, "--create")
    cluster.load_files("replaced_codes", "--replace-where", "TRY(code::INTEGER) = 2")
    assert_table_equals(client, "replaced_codes", f"{CODES_SQL} WHERE i <> 2")


def test_failing_try_on_a_dictionary_in_replace_where_deletes_only_matching_rows(cluster, client):
    sql = """SELECT i AS id, CASE WHEN i % 3 = 0 THEN NULL WHEN i % 1000 = 901 THEN -i ELSE 65 + i % 9 END::INT AS code
             FROM range(9000) source(i)"""
    cluster.load_query("characters", sql, "--create")
    cluster.load_files("characters", "--replace-where", "TRY(chr(code)) IS NOT NULL")
    assert_table_equals(client, "characters", f"{sql} WHERE code IS NULL OR code < 0")


def test_try_of_an_out_of_range_string_offset_in_replace_where_deletes_only_matching_rows(cluster, client):
    sql = "SELECT i AS id, if(i % 97 = 1, 9999999999, 1 + i % 5) AS start FROM range(9000) source(i)"
    cluster.load_query("offsets", sql, "--create")
    cluster.load_files("offsets", "--replace-where", "TRY(substr('abcdefg', start)) IS NOT NULL")
    assert_table_equals(client, "offsets", f"{sql} WHERE start = 9999999999")


def test_add_column_compact_and_drop(cluster, client, tmp_path):
    narrow_path = write_file(tmp_path / "narrow.csv", "id\n1\n")
    cluster.load_files("evolving", narrow_path, "--create")
    assert_fails(cluster, ("table", "add-column", "evolving", "delay", "INTERVAL"), "UNSUPPORTED")
    cluster.run_command("table", "add-column", "evolving", "note", "text")
    cluster.load_files("evolving", write_file(tmp_path / "wide.csv", "note,id\nnew,2\n"))
    cluster.load_files("evolving", narrow_path, "--allow-missing-columns")
    assert json.loads(cluster.run_command("compact", "evolving").stdout)["removed_segment_count"] == 3
    assert client.execute("FROM wh.evolving ORDER BY id").fetchall() == [(1, None), (1, None), (2, "new")]
    cluster.run_command("table", "drop", "evolving")
    assert_fails(cluster, ("load", "evolving", narrow_path), "TABLE_NOT_FOUND")


@pytest.mark.parametrize(
    ("table", "content", "expected_text"),
    [
        ("wh.rates", b"id,rate\n1,2\n", "omit that prefix"),
        ("rates", "\ufeffid,rate\n1,2\n".encode() * 2, "repeats its header"),
        ("rates", b"PK\x03\x04\x14\x00", "ZIP archive"),
        ("rates", "id,rate\n1,2\n".encode("utf-16-le"), "--encoding utf-16"),
        ("rates", b"id,rate\r\n1,2\n \n3,4,5\n", "rates': CSV Error on Line: 4"),
    ],
    ids=["prefix", "concatenated", "workbook", "utf-16", "mixed-line-ends"],
)
def test_refusal_names_its_cause(cluster, tmp_path, table, content, expected_text):
    (tmp_path / "rates").write_bytes(content)
    assert_fails(cluster, ("load", table, tmp_path / "rates", "--create"), "INVALID_", expected_text)


def test_interrupted_load_removes_its_files(cluster, plain_duckdb, tmp_path):
    with start_long_load(cluster, plain_duckdb, tmp_path) as process:
        process.send_signal(signal.SIGTERM)
    assert process.returncode == 1
    assert not list(tmp_path.glob("splitplan-*"))
    assert_fails(cluster, ("compact", "long_load"), "TABLE_NOT_FOUND")


def test_blocked_load_renews_its_lease(plain_duckdb, tmp_path):
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--lease-ttl", 20) as cluster:
        with start_long_load(cluster, plain_duckdb, tmp_path) as process:
            os.kill(cluster.get_pid("object-store-0"), signal.SIGSTOP)
            try:
                wait_for_client_lease_renewals(cluster)
            finally:
                os.kill(cluster.get_pid("object-store-0"), signal.SIGCONT)
        assert process.returncode == 0


def test_load_fails_over_and_reports_an_outage_as_retryable(plain_duckdb, tmp_path):
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--coordinators", 2) as cluster:
        with start_long_load(cluster, plain_duckdb, tmp_path) as process:
            process.send_signal(signal.SIGSTOP)
            cluster.kill_process("coordinator-0")
            cluster.start_processes()
            cluster.kill_process("coordinator-1")
            process.send_signal(signal.SIGCONT)
        assert process.returncode == 0
        with cluster.connect_client() as client:
            assert client.execute("SELECT count(*), count(DISTINCT id) FROM wh.long_load").fetchone() == (500000,) * 2
        cluster.kill_process("coordinator-0")
        load = cluster.run_command("load", "long_load", tmp_path / "input.parquet", check=False)
        assert load.returncode == 75
        assert "--batch-id" in load.stderr
        assert cluster.run_command("sql", "-c", "FROM wh.long_load", check=False).returncode == 75


@pytest.mark.parametrize(
    "arguments",
    [
        ("gc", "--retention="),
        ("gc", "--retention", ""),
        ("files", "absent", "--snapshot="),
        ("token", "create", "--tables=", "analyst"),
        ("sql", "--endpoint=", "-c", "SELECT 1"),
        ("load", "absent", "--skip-rows=", "first.csv", "second.csv"),
        ("load", "absent", "--merge-on=", "first.csv", "second.csv"),
    ],
    ids=" ".join,
)
def test_empty_option_value_is_refused(cluster, arguments):
    assert_fails(cluster, arguments, "INVALID_ARGUMENT", "has an empty value")


def test_directory_values_do_not_follow_the_number_notation(cluster, client, tmp_path):
    (tmp_path / "weight=1.250").mkdir()
    path = write_file(tmp_path / "weight=1.250/part.csv", "id;rate\n1;1.234,5\n")
    options = ("--decimal-separator", ",", "--thousands-separator", ".", "--column-type", "weight=DOUBLE")
    cluster.load_files("weights", path, "--create", *options)
    assert client.execute("FROM wh.weights").fetchall() == [(1, 1234.5, 1.25)]
