"""A statement that casts dates such as 14 Mar 2024 must not also compare them as text (C9, docs/csv-files.md)."""

import pytest

RATES_SQL = "FROM (VALUES ('2024-03-01', 10), ('2024-12-31', 20), ('2025-12-31', 30)) t(valid_until, rate)"
ASOF_SQL = "SELECT id, year(day::DATE), rate FROM '{path}' p ASOF JOIN wh.rates r ON {condition} ORDER BY id"
ASOF_ROWS = [(1, 2024, 10), (2, 2024, 20), (3, 2025, 30)]


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("rates", RATES_SQL)
    return small_cluster


@pytest.fixture
def path(tmp_path):
    (tmp_path / "plan.csv").write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n3,1 Jan 2025\n")
    return tmp_path / "plan.csv"


def check_rows(cluster, sql, expected_rows):
    assert cluster.connect().execute(sql).fetchall() == expected_rows


def test_inequality_join(warehouse, path):
    sql = f"SELECT a.id, year(a.day::DATE), b.id FROM '{path}' a JOIN '{path}' b ON a.day < b.day ORDER BY ALL"
    check_rows(warehouse, sql, [(1, 2024, 2), (1, 2024, 3), (2, 2024, 3)])


def test_comparison_of_coalesce(warehouse, path):
    sql = f"SELECT id, year(day::DATE) FROM '{path}' WHERE coalesce(day, '2999-01-01') < '2025-01-01' ORDER BY id"
    check_rows(warehouse, sql, [(1, 2024), (2, 2024)])


def test_asof_join_with_casts_control(warehouse, path):
    sql = ASOF_SQL.format(path=path, condition="p.day::DATE <= r.valid_until::DATE")
    assert warehouse.connect().execute(sql).fetchall() == ASOF_ROWS


def test_comparison_in_where_clause_control(warehouse, path):
    sql = f"SELECT a.id, year(a.day::DATE), b.id FROM '{path}' a, '{path}' b WHERE a.day < b.day ORDER BY ALL"
    check_rows(warehouse, sql, [(1, 2024, 2), (1, 2024, 3), (2, 2024, 3)])
