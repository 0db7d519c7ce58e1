"""A comment line that is indented with a tab and a space must not fail a TSV query or add a row (C9)."""

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb

LIMITS = "SET threads = 2; SET memory_limit = '2GB'; SET max_temp_directory_size = '1GB'"
THREE_COLUMNS = "id\tcity\tkg\n1\tLyon\t5\n2\tPorto\t7\n"
TWO_COLUMNS = "id\tcity\n1\tLyon\n2\tPorto\n"


@pytest.mark.parametrize("indent", ["\t ", pytest.param("  ", id="control")])
@pytest.mark.parametrize(
    ("rows", "options"),
    [(THREE_COLUMNS, ""), (THREE_COLUMNS, ", comment = '#'"), (TWO_COLUMNS, ", comment = '#'")],
    ids=["error_without_options", "error", "extra_row"],
)
def test_indented_comment_in_last_line(small_cluster, tmp_path, rows, options, indent):
    (tmp_path / "rows.tsv").write_text(f"{rows}{indent}# end\n")
    sql = f"FROM read_csv('{tmp_path}/rows.tsv'{options})"
    # DuckDB can read each line as one column. Only its own scanner, which the option selects, must do the same.
    (tmp_path / "clean.tsv").write_text(rows)
    oracle_sql = sql if options else f"FROM '{tmp_path}/clean.tsv'"
    expected_rows = connect_plain_duckdb().execute(LIMITS).execute(oracle_sql).fetchall()
    assert len(expected_rows) >= 2
    assert small_cluster.connect().execute(LIMITS).execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("repeat_count", [1, 50_000])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_indented_comments_between_rows(small_cluster, tmp_path, line_end, repeat_count):
    rows = "\t # a\n1\tLyon\n \t\t # with a long text\tand a tab\n2\t # blank\n # a long text\n\t # b\n3\tPorto\n"
    (tmp_path / "rows.tsv").write_text("id\tcity\n" + rows * repeat_count, newline=line_end)
    options = "delim = '\t', comment = '#', header = true, auto_detect = false, columns = {id: 'INT', city: 'TEXT'}"
    result = small_cluster.connect().execute(f"FROM read_csv('{tmp_path}/rows.tsv', {options})")
    assert result.fetchall() == [(1, "Lyon"), (2, None), (3, "Porto")] * repeat_count


def test_short_comment_after_tab_and_two_spaces(small_cluster, tmp_path):
    (tmp_path / "rows.tsv").write_text(f"{TWO_COLUMNS}\t  # end\n")
    sql = f"FROM read_csv('{tmp_path}/rows.tsv', comment = '#')"
    expected_rows = connect_plain_duckdb().execute(LIMITS).execute(sql).fetchall()
    assert small_cluster.connect().execute(LIMITS).execute(sql).fetchall() == expected_rows


def test_long_comments_after_several_spaces(small_cluster, tmp_path):
    rows = "\t # a\n1\tLyon\n \t\t  # with a long text\tand a tab\n2\t # blank\n    # a long text\n\t # b\n3\tPorto\n"
    (tmp_path / "rows.tsv").write_text("id\tcity\n" + rows)
    options = "delim = '\t', comment = '#', header = true, auto_detect = false, columns = {id: 'INT', city: 'TEXT'}"
    result = small_cluster.connect().execute(f"FROM read_csv('{tmp_path}/rows.tsv', {options})")
    assert result.fetchall() == [(1, "Lyon"), (2, None), (3, "Porto")]


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("comment", ["\t  # a", "\t\t\t    # a long text", "    # a long text", " \t  #"])
def test_several_spaces_in_every_block(small_cluster, tmp_path, comment, line_end):
    rows = f"1\tLyon\t5\n{comment}\n" * 100_000
    (tmp_path / "rows.tsv").write_text(f"id\tcity\tkg\n{rows}".rstrip(), newline=line_end)
    options = "delim = '\t', comment = '#', auto_detect = false, columns = {id: 'INT', city: 'TEXT', kg: 'INT'}"
    sql = f"SELECT *, count(*) FROM read_csv('{tmp_path}/rows.tsv', header = true, {options}) GROUP BY ALL"
    assert small_cluster.connect().execute(sql).fetchall() == [(1, "Lyon", 5, 100_000)]


@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
@pytest.mark.parametrize("row_count", [2, 200_000])
def test_line_that_can_be_a_row_is_refused(small_cluster, tmp_path, row_count, line_end):
    path = tmp_path / "rows.tsv"
    path.write_text("id\tcity\n# exported\n" + "1\tLyon\n" * row_count + "\t  #12\n\n2\tPorto\n", newline=line_end)
    connection = small_cluster.connect()
    with pytest.raises(duckdb.InvalidInputException, match=f"'{path}', line {row_count + 3}: .*comment = '#'"):
        connection.execute(f"FROM '{path}'").fetchall()
    result = connection.execute(f"FROM read_csv('{path}', comment = '#')")
    assert result.fetchall() == [(1, "Lyon")] * row_count + [(2, "Porto")]


def test_complete_row_in_last_line_is_not_dropped(small_cluster, tmp_path):
    path = tmp_path / "rows.tsv"
    rows = f"{THREE_COLUMNS}# more\n" + "3\tGraz\t8\n" * 30_000  # The last line is not in DuckDB's sample.
    path.write_text(f"{rows}\t  #12\t9\n")
    connection = small_cluster.connect()
    for options in ["", ", sample_size = 20480"]:
        result = connection.execute(f"FROM read_csv('{path}'{options})").fetchall()
        assert result[2:] == [(3, "Graz", 8)] * 30_000 + [(None, "  #12", 9)]
    with pytest.raises(duckdb.InvalidInputException, match=r"line 30005 .*quote that value"):  # DuckDB's scanner.
        connection.execute(f"FROM read_csv('{path}', sample_size = 20480, normalize_names = true)").fetchall()
    path.write_text(f'{rows}\t"  #12"\t9\n')
    assert connection.execute(f"FROM read_csv('{path}', quote = '\"')").fetchall()[-1] == (None, "  #12", 9)


def test_detected_comment_after_last_row(small_cluster, tmp_path):
    (tmp_path / "rows.tsv").write_text(f"# exported\n{TWO_COLUMNS}\t  # end\n\n# of export\n")
    assert small_cluster.connect().execute(f"FROM '{tmp_path}/rows.tsv'").fetchall() == [(1, "Lyon"), (2, "Porto")]
