"""A statement that casts dates such as 14 Mar 2024 must not also compare them as text (C9, docs/csv-files.md)."""

import pytest

TEXT_SQL = "SELECT id, year(day::DATE) FROM (SELECT id, day, day::VARCHAR AS day_text FROM '{path}')"
JOIN_SQL = "SELECT id, year(day::DATE), rate FROM '{path}' p LEFT JOIN wh.rates r ON "
JOINED_ROWS = [(1, 2024, None), (2, 2024, 10), (3, 2025, None)]
CASES = {
    "alias": (TEXT_SQL + " WHERE day_text < '2025-01-01' ORDER BY id", [(1, 2024), (2, 2024)]),
    "sort": ("SELECT id, year(day::DATE) FROM '{path}' ORDER BY day::VARCHAR", [(1, 2024), (2, 2024), (3, 2025)]),
    "equality_join": (JOIN_SQL + "p.day = r.valid_on ORDER BY id", JOINED_ROWS),
    "inner_join_with_filter": (
        "SELECT id FROM '{path}' p JOIN wh.rates r ON p.day = r.valid_on WHERE day::DATE > DATE '2024-01-01'",
        [(2,)],
    ),
    "not_in": (
        "SELECT id, year(day::DATE) FROM '{path}' WHERE day NOT IN (SELECT valid_on::DATE FROM wh.rates) ORDER BY id",
        [(1, 2024), (3, 2025)],
    ),
    "no_alias_control": (TEXT_SQL + " WHERE day::VARCHAR < '2025-01-01' ORDER BY id", [(1, 2024), (2, 2024)]),
    "cast_join_control": (JOIN_SQL + "p.day::DATE = r.valid_on::DATE ORDER BY id", JOINED_ROWS),
}


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("rates", "SELECT '2024-03-14' AS valid_on, 10 AS rate")
    return small_cluster


@pytest.mark.parametrize("case_name", CASES)
def test_text_comparison(warehouse, tmp_path, case_name):
    path = tmp_path / "plan.csv"
    path.write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n3,1 Jan 2025\n")
    sql, expected_rows = CASES[case_name]
    assert warehouse.connect().execute(sql.format(path=path)).fetchall() == expected_rows


def test_outer_join_of_files_with_one_format(warehouse, tmp_path):
    (tmp_path / "plan.csv").write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n")
    (tmp_path / "rates.csv").write_text("rate,day\n10,14 Mar 2024\n")
    sql = f"SELECT month(p.day::DATE), rate FROM '{tmp_path}/plan.csv' p LEFT JOIN '{tmp_path}/rates.csv' USING (day)"
    assert sorted(warehouse.connect().execute(sql).fetchall()) == [(2, None), (3, 10)]
