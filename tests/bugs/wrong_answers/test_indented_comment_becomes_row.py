"""A comment line that is indented with a tab and a space must not fail a TSV query or add a row (C9)."""

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb

OPEN_BUG = pytest.mark.xfail(reason="indented_comment_becomes_row", strict=True, raises=(AssertionError, duckdb.Error))
LIMITS = "SET threads = 2; SET memory_limit = '2GB'; SET max_temp_directory_size = '1GB'"
THREE_COLUMNS = "id\tcity\tkg\n1\tLyon\t5\n2\tPorto\t7\n"
TWO_COLUMNS = "id\tcity\n1\tLyon\n2\tPorto\n"


@pytest.mark.parametrize("indent", [pytest.param("\t ", marks=OPEN_BUG), pytest.param("  ", id="control")])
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
