"""A CSV query must return DuckDB's rows if each row ends with a comment (C9, B3)."""

import pytest

from harness.cluster import connect_plain_duckdb


def compare_with_duckdb(cluster, path, row_count, options):
    rows = (f"{index:07d},route-from-hamburg-to-rotterdam#ok\n" for index in range(row_count))
    path.write_text("id,name\n" + "".join(rows))
    sql = f"SELECT count(*), max(name) FROM read_csv('{path}', {options})"
    try:
        expected_rows = connect_plain_duckdb().execute(sql).fetchall()
        assert expected_rows[0][0] == row_count
        assert cluster.connect().execute(sql).fetchall() == expected_rows
    finally:
        path.unlink()


@pytest.mark.parametrize("options", ["comment = '#'", "comment = '#', ignore_errors = true"])
def test_file_above_32_mb(small_cluster, tmp_path, options):
    compare_with_duckdb(small_cluster, tmp_path / "routes.csv", 1_000_000, options)


def test_file_below_32_mb_control(small_cluster, tmp_path):
    compare_with_duckdb(small_cluster, tmp_path / "routes.csv", 600_000, "comment = '#', ignore_errors = true")
