"""A CSV row of empty fields before a comment must be returned, and must not alter the next row (C9)."""

import pytest


def read_rows(cluster, path, comment):
    path.write_text(f"id,name\n1,a\n, {comment}\n2,b\n")
    options = "comment = '#', header = true, columns = {'id': 'INTEGER', 'name': 'VARCHAR'}, auto_detect = false"
    return [row[0] for row in cluster.connect().execute(f"FROM read_csv('{path}', {options})").fetchall()]


@pytest.mark.xfail(reason="blank_row_before_comment", strict=True, raises=AssertionError)
def test_row_with_comment(small_cluster, tmp_path):
    assert read_rows(small_cluster, tmp_path / "rows.csv", "#note") == [1, None, 2]


def test_row_without_comment_control(small_cluster, tmp_path):
    assert read_rows(small_cluster, tmp_path / "rows.csv", "") == [1, None, 2]
