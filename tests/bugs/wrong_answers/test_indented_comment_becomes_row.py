"""A comment line that is indented with a tab and a space must not fail a TSV query or add a row (C9)."""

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
    expected_rows = connect_plain_duckdb().execute(LIMITS).execute(sql).fetchall()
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


@pytest.mark.xfail(reason="indented_comment_becomes_row", strict=True, raises=AssertionError)
def test_short_comment_after_tab_and_two_spaces(small_cluster, tmp_path):
    (tmp_path / "rows.tsv").write_text(f"{TWO_COLUMNS}\t  # end\n")
    sql = f"FROM read_csv('{tmp_path}/rows.tsv', comment = '#')"
    expected_rows = connect_plain_duckdb().execute(LIMITS).execute(sql).fetchall()
    assert small_cluster.connect().execute(LIMITS).execute(sql).fetchall() == expected_rows


@pytest.mark.xfail(reason="indented_comment_becomes_row", strict=True)
def test_long_comments_after_several_spaces(small_cluster, tmp_path):
    rows = "\t # a\n1\tLyon\n \t\t  # with a long text\tand a tab\n2\t # blank\n    # a long text\n\t # b\n3\tPorto\n"
    (tmp_path / "rows.tsv").write_text("id\tcity\n" + rows)
    options = "delim = '\t', comment = '#', header = true, auto_detect = false, columns = {id: 'INT', city: 'TEXT'}"
    result = small_cluster.connect().execute(f"FROM read_csv('{tmp_path}/rows.tsv', {options})")
    assert result.fetchall() == [(1, "Lyon"), (2, None), (3, "Porto")]
