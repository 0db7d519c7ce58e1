"""Unmarked UTF-16BE must not lose its rows (D2, C9)."""

import duckdb
import pytest

from harness.tables import generate_table_name

LIMITS = "SET memory_limit = '3GB'; SET max_temp_directory_size = '1GB'"


def write_file(tmp_path, encoding, line_end):
    path = tmp_path / "cities.csv"
    path.write_bytes(f"id,city{line_end}1,Lyon{line_end}".encode(encoding))
    return path


@pytest.mark.parametrize("line_end", ["\r", pytest.param("\n", id="control")])
def test_load_of_big_endian_file(small_cluster, tmp_path, line_end):
    table_name, path = generate_table_name(), write_file(tmp_path, "utf-16be", line_end)
    if small_cluster.run_command("load", table_name, path, "--create", "--encoding", "utf-16", check=False).returncode:
        return  # A refusal loses nothing.
    assert small_cluster.connect().execute(LIMITS).execute(f"FROM wh.{table_name}").fetchall() == [(1, "Lyon")]


@pytest.mark.parametrize("encoding", ["utf-16be", pytest.param("utf-16le", id="control")])
def test_query_of_unmarked_file(small_cluster, tmp_path, encoding):
    sql = f"FROM read_csv('{write_file(tmp_path, encoding, chr(10))}', encoding = 'utf-16')"
    try:
        rows = small_cluster.connect().execute(LIMITS).execute(sql).fetchall()
    except duckdb.InvalidInputException:
        return  # A refusal loses nothing.
    assert rows == [(1, "Lyon")]


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_byte_order_is_detected_or_named(small_cluster, tmp_path, line_end):
    sql = f"FROM read_csv('{write_file(tmp_path, 'utf-16be', line_end)}', encoding = 'utf-16', ignore_errors = ?)"
    assert small_cluster.connect().execute(sql, [False]).fetchall() == [(1, "Lyon")]
    with pytest.raises(duckdb.InvalidInputException, match="big-endian"):
        small_cluster.connect().execute(sql, [True])


def test_little_endian_character_with_bytes_of_big_endian_line_end(small_cluster, tmp_path):
    (tmp_path / "names.csv").write_bytes("\u0d00,id\n\u0d00,1\n".encode("utf-16le"))
    sql = f"FROM read_csv('{tmp_path}/names.csv', encoding = 'utf-16')"
    assert small_cluster.connect().execute(sql).fetchall() == [("\u0d00", 1)]


@pytest.mark.parametrize("text", ["\u0d00", "\u0d00,1", "\u4e00,\u0d00", "a\u0d00\u0d00"])
def test_little_endian_line_without_line_end(small_cluster, tmp_path, text):
    (tmp_path / "names.csv").write_bytes(text.encode("utf-16le"))
    sql = f"FROM read_csv('{tmp_path}/names.csv', encoding = 'utf-16', header = false, all_varchar = true)"
    assert small_cluster.connect().execute(sql).fetchall() == [tuple(text.split(","))]
