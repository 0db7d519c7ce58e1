"""The size of the read buffers, the source and the encoding must not affect the rows or errors of a CSV file."""

import gzip
import os
import random
import threading

import duckdb
import pytest

COLUMNS = "header = true, auto_detect = false, columns = {id: 'BIGINT', note: 'VARCHAR'}"


def generate_text(generator, delimiter, line_end):
    def generate_note():
        text = "".join(generator.choices(["a", "ö", " ", '""', "\r\n", delimiter], k=generator.randint(0, 5)))
        return generator.choice(["", "é", f'"{text}"', f'"{text}"  '])

    rows = [f"{index}{delimiter}{generate_note()}{line_end * generator.randint(1, 3)}" for index in range(2000)]
    return f"id{delimiter}note{line_end}{''.join(rows)}2000"


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1", "utf-16"])
@pytest.mark.parametrize("source", ["file", "gzip", "pipe"])
def test_small_buffers_give_rows_of_one_buffer(client, plain_duckdb, tmp_path, source, encoding):
    generator = random.Random(source + encoding)
    for index, (delimiter, line_end) in enumerate([(",", "\r\n"), ("||", "\r\n"), (";", "\n"), ("||", "\r")]):
        content = generate_text(generator, delimiter, line_end).encode(encoding)
        options = f"""{COLUMNS}, delim = '{delimiter}', quote = '"', escape = '"', null_padding = true,
                      encoding = '{encoding}', parallel = false"""
        (tmp_path / "expected.csv").write_bytes(content)
        expected_rows = plain_duckdb.execute(f"FROM read_csv('{tmp_path}/expected.csv', {options})").fetchall()
        assert len(expected_rows) == 2001
        path = tmp_path / f"input_{index}.csv{'.gz' if source == 'gzip' else ''}"
        if source == "pipe":
            os.mkfifo(path)
            threading.Thread(target=path.write_bytes, args=(content,), daemon=True).start()
        else:
            path.write_bytes(gzip.compress(content) if source == "gzip" else content)
        sql = f"FROM read_csv('{path}', {options}, buffer_size = {generator.randint(300, 500)})"
        assert client.execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("column_type", ["INTEGER", "HUGEINT"])
def test_rejected_rows_keep_their_positions(client, plain_duckdb, tmp_path, column_type):
    path = tmp_path / "input.csv"
    path.write_text("id,amount\n" + "".join(f"{index},{'x' if index % 700 == 3 else 1}\n" for index in range(3000)))
    sql = f"""SELECT sum(amount) FROM read_csv('{path}', types = {{amount: '{column_type}'}}, store_rejects = true,
                                               buffer_size = 400)"""
    client.execute(sql).fetchall()
    plain_duckdb.execute(sql.replace("buffer_size = 400", "parallel = false")).fetchall()
    rejects_sql = "SELECT line, line_byte_position, byte_position, csv_line FROM reject_errors ORDER BY line"
    expected_rows = plain_duckdb.execute(rejects_sql).fetchall()
    assert len(expected_rows) == 5
    assert client.execute(rejects_sql).fetchall() == expected_rows


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("note", ["x" * 3000, '"' + "x\n" * 1500 + '"'], ids=["unquoted", "quoted"])
def test_row_above_buffer_size_is_refused_or_skipped(client, tmp_path, note, line_end):
    path = tmp_path / "input.csv"
    path.write_bytes(line_end.join(["id,note", "1,a", f"2,{note}", "3,c"]).encode())
    sql = f"FROM read_csv('{path}', {COLUMNS}, buffer_size = 400, ignore_errors = ?)"
    assert client.execute(sql, [True]).fetchall() == [(1, "a"), (3, "c")]
    with pytest.raises(duckdb.InvalidInputException, match="Line: 3"):
        client.execute(sql, [False]).fetchall()


def test_glob_of_compressed_latin_1_files(client, tmp_path):
    content = ("id,city\n" + "".join(f"{index},Köln\n" for index in range(60_000))).encode("latin-1")
    for name in "ab":
        (tmp_path / f"{name}.csv.gz").write_bytes(gzip.compress(content))
    sql = f"""SELECT count(*), count(DISTINCT id), max(city)
              FROM read_csv('{tmp_path}/*.gz', encoding = 'latin-1', buffer_size = 300000)"""
    assert client.execute(sql).fetchall() == [(120_000, 60_000, "Köln")]


def test_explicit_strict_mode_with_crlf(client, tmp_path):
    path = tmp_path / "input.csv"
    path.write_bytes(b"id,note\r\n1,a\r\n2,b\r\n")
    sql = rf"FROM read_csv('{path}', {COLUMNS}, strict_mode = true, new_line = '\r\n')"
    assert client.execute(sql).fetchall() == [(1, "a"), (2, "b")]


def test_title_with_text_after_quote_is_skipped(client, tmp_path):
    path = tmp_path / "input.csv"
    path.write_text('"Report" Q1\nid,note\n1,a\n2,b\n')
    assert client.execute(f"FROM read_csv('{path}', {COLUMNS}, skip = 1)").fetchall() == [(1, "a"), (2, "b")]


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("line", ["1,a#note", '1,"a#"#"note', "1,#", "#note"])
def test_lines_that_end_with_comment(client, plain_duckdb, tmp_path, line, line_end):
    path = tmp_path / "input.csv"
    path.write_bytes(line_end.join(["id,note", *[line] * 500, "2,b"]).encode())
    sql = f"FROM read_csv('{path}', {COLUMNS}, comment = '#', parallel = false, buffer_size = ?)"
    expected_rows = plain_duckdb.execute(sql, [1_000_000]).fetchall()
    assert client.execute(sql, [400]).fetchall() == expected_rows
