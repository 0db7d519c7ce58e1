"""A query must not answer from part of a CSV file in which a quote is not closed (A1, B3)."""

import duckdb
import pytest

HEAD_ROW_COUNT = 30_000  # Beyond the sniffer's sample.
ROW = "1,Berlin\n"


def count_joined_rows(cluster, path, tail):
    if not (cluster.directory / "routes.parquet").exists():
        cluster.create_table("routes", "SELECT range AS route_id FROM range(10)")
    path.write_text('route_id,city\n1,"Ulm, Dock 4"\n' + ROW * (HEAD_ROW_COUNT - 1) + tail)
    connection = cluster.connect()
    connection.execute("SET threads = 4")
    return connection.execute(f"SELECT count(city) FROM wh.routes JOIN '{path}' USING (route_id)").fetchall()


@pytest.mark.parametrize("tail", ['7,"Lyon\n' + ROW * 100_000, '7,"Lyon, Do'], ids=["stray_quote", "truncated_file"])
def test_unclosed_quote_fails_query(small_cluster, tmp_path, tail):
    with pytest.raises(duckdb.InvalidInputException):
        print(count_joined_rows(small_cluster, tmp_path / "plan.csv", tail))


def test_closed_quote_control(small_cluster, tmp_path):
    tail = '7,"Lyon"\n' + ROW * 100_000
    assert count_joined_rows(small_cluster, tmp_path / "plan.csv", tail) == [(HEAD_ROW_COUNT + 100_001,)]


@pytest.mark.parametrize(
    ("sql", "tail_row_count"),
    [
        ("SELECT max(city) FROM '{}'", 3_800_000),
        ("SELECT max(city) FROM '{}'", 8_000_000),
        ("SELECT count(*) FROM '{}'", 10),
        ("SELECT max(city) FROM read_csv('{}', null_padding = true)", 10),
        ("SELECT max(city) FROM read_csv(['{0}', '{0}'], union_by_name = true)", 10),
        ("CREATE TEMP TABLE plan (route_id BIGINT, city VARCHAR); COPY plan FROM '{}'", 10),
    ],
    ids=["two_buffers", "three_buffers", "no_columns", "null_padding", "file_list", "copy"],
)
def test_unclosed_quote_fails_other_reads(small_cluster, tmp_path, sql, tail_row_count):
    path = tmp_path / "plan.csv"
    path.write_text('route_id,city\n1,"Ulm, Dock 4"\n' + ROW * HEAD_ROW_COUNT + '7,"Lyon\n' + ROW * tail_row_count)
    with pytest.raises(duckdb.InvalidInputException):
        print(small_cluster.connect().execute(sql.format(path)).fetchall())


def test_ignore_errors_skips_unclosed_quote(small_cluster, tmp_path):
    path = tmp_path / "plan.csv"
    path.write_text('route_id,city\n1,"Ulm, Dock 4"\n' + ROW * HEAD_ROW_COUNT + '7,"Lyon')
    sql = f"SELECT count(city) FROM read_csv('{path}', ignore_errors = true)"
    assert small_cluster.connect().execute(sql).fetchall() == [(HEAD_ROW_COUNT + 1,)]


@pytest.mark.parametrize("line_ending", ["\n", "\r\n"], ids=["lf", "crlf"])
def test_unclosed_quote_fails_at_every_buffer_offset(small_cluster, tmp_path, line_ending):
    path = tmp_path / "plan.csv"
    connection = small_cluster.connect()
    sql = f"""FROM read_csv('{path}', auto_detect = false, quote = '"', columns = {{a: 'TEXT', b: 'TEXT', c: 'TEXT'}},
                            buffer_size = ?, max_line_size = 90)"""
    path.write_text("1,a,b\n" * 40 + '7,"Lyon\n' + "1,a,b\n" * 200, newline=line_ending)
    for buffer_bytes in range(100, 400):
        with pytest.raises(duckdb.InvalidInputException):
            print(connection.execute(sql, [buffer_bytes]).fetchall())
