"""A NULL trim_extension in one row must not change parse_filename's result in other rows."""

import pytest

pytestmark = pytest.mark.shares_cluster


def count_trimmed_names(cluster, table_name, first_flag):
    rows_sql = (
        f"SELECT i AS id, 'plans/route.csv' AS path, if(i = 0, {first_flag}, true) AS trims FROM range(100) source(i)"
    )
    cluster.create_table(table_name, rows_sql)
    sql = f"SELECT count(*) FILTER (parse_filename(path, trims) = 'route') FROM wh.{table_name}"
    return cluster.connect().execute(sql).fetchone()[0]


def test_null_flag_in_first_row(three_worker_cluster):
    assert count_trimmed_names(three_worker_cluster, "null_first", "NULL") == 99


def test_false_flag_in_first_row_control(three_worker_cluster):
    assert count_trimmed_names(three_worker_cluster, "false_first", "false") == 99


def test_each_row_has_its_own_separator(three_worker_cluster):
    rows_sql = "SELECT i AS id, [NULL, 'backslash', 'forward_slash'][i + 1] AS separator FROM range(3) source(i)"
    three_worker_cluster.create_table("separators", rows_sql)
    sql = r"SELECT parse_path('a/b\c', separator), parse_dirpath('a/b\c', separator) FROM wh.separators ORDER BY id"
    assert three_worker_cluster.connect().execute(sql).fetchall() == [
        (["a", "b", "c"], "a/b"),
        (["a/b", "c"], "a/b"),
        (["a", "b\\c"], "a"),
    ]
