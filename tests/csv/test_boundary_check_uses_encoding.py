"""A Latin-1 or UTF-16 file over 32 MB must give the same rows as its UTF-8 copy (A1, docs/csv-files.md)."""

import duckdb
import pytest

BUFFER_BYTES = 32_000_000
ROW = "R1," + "Köln" * 200 + "\r\n"


def build_prefix(byte_count):
    """Returns a header and rows that have byte_count bytes in UTF-8, which DuckDB's buffers hold."""
    text = "route,city\r\n" + ROW * (byte_count // len(ROW.encode()) - 2)
    return text + "R1,".ljust(byte_count - len(text.encode()) - 2, "z") + "\r\n"


def query_file(cluster, path, text, encoding, sql):
    path.write_bytes(text.encode(encoding))
    return cluster.connect().execute(sql.format(f"read_csv('{path}', encoding = '{encoding}')")).fetchall()


def check_blank_line(cluster, path, encoding):
    text = build_prefix(BUFFER_BYTES + 1 if encoding == "latin-1" else BUFFER_BYTES - 2) + "\r\nR2,Lyon\r\nR3,Ulm\r\n"
    sql = "SELECT DISTINCT route FROM {} ORDER BY route"
    assert query_file(cluster, path, text, encoding, sql) == [("R1",), ("R2",), ("R3",)]


def check_short_row(cluster, path, encoding):
    text = build_prefix(BUFFER_BYTES - 3) + "R2 truncated"
    with pytest.raises(duckdb.InvalidInputException):
        print(query_file(cluster, path, text, encoding, "SELECT max(route), max(city) IS NULL FROM {}"))


@pytest.mark.parametrize("check", [check_blank_line, check_short_row])
def test_latin_1_file(small_cluster, tmp_path, check):
    check(small_cluster, tmp_path / "plan.csv", "latin-1")


def test_utf_16_file(small_cluster, tmp_path):
    check_blank_line(small_cluster, tmp_path / "plan.csv", "utf-16")


@pytest.mark.parametrize("check", [check_blank_line, check_short_row])
def test_utf_8_file_control(small_cluster, tmp_path, check):
    check(small_cluster, tmp_path / "plan.csv", "utf-8")
