"""A statement that DuckDB fails on dates such as 14 Mar 2024 must treat them as dates (C9)."""

import pytest


def check_rows(cluster, path, sql, expected_rows):
    path.write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n3,1 Jan 2025\n")
    assert cluster.connect().execute(sql.format(path)).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        ("SELECT id FROM '{}' WHERE day::DATE >= '2024-03-01' AND day < '2025-01-01'", [(2,)]),
        ("SELECT id FROM '{}' WHERE day >= '2024-03-01' ORDER BY day::DATE", [(2,), (3,)]),
        ("SELECT id, CASE WHEN id > 0 THEN year(day::DATE) END FROM '{}' ORDER BY day LIMIT 1", [(1, 2024)]),
        (
            "SELECT id, year(day::DATE) FROM (SELECT *, day::TEXT AS d FROM '{}') WHERE d < '2025-01-01' ORDER BY id",
            [(1, 2024), (2, 2024)],
        ),
        (
            "WITH p AS (SELECT *, day::VARCHAR AS d FROM '{}') SELECT month(day::DATE) FROM p ORDER BY d",
            [(2,), (3,), (1,)],
        ),
        (
            "SELECT id FROM (SELECT id, day FROM '{}' WHERE day::DATE IS NOT NULL "
            "UNION ALL SELECT 4, NULL) ORDER BY day",
            [(1,), (2,), (3,), (4,)],
        ),
    ],
    ids=["range", "filter", "guarded_cast", "subquery", "cte", "union"],
)
def test_uncast_use_is_not_text(small_cluster, tmp_path, sql, expected_rows):
    check_rows(small_cluster, tmp_path / "plan.csv", sql, expected_rows)


def test_every_use_is_cast_control(small_cluster, tmp_path):
    sql = "SELECT id FROM '{}' WHERE day::DATE >= '2024-03-01' AND day::DATE < '2025-01-01'"
    check_rows(small_cluster, tmp_path / "plan.csv", sql, [(2,)])


@pytest.mark.parametrize(
    ("condition", "expected_ids"),
    [
        ("day::DATE >= '2024-03-01' AND day < '2025-01-01'", [2]),
        ("day IS NULL OR day::DATE >= '2024-03-01'", [2, 3]),
        ("day::DATE < '2024-03-01' OR day::DATE > '2024-12-01'", [1, 3]),
        ("id <= (SELECT month(max(day::DATE)) + 2 FROM '{0}')", [1, 2, 3]),
    ],
    ids=["date_literal", "null_test", "disjunction", "other_scan"],
)
def test_column_that_duckdb_fails_to_cast_is_sorted_as_dates(small_cluster, tmp_path, condition, expected_ids):
    path = tmp_path / "plan.csv"
    path.write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n3,1 Jan 2025\n")
    sql = f"SELECT id FROM '{path}' WHERE {condition.format(path)} ORDER BY day"
    assert small_cluster.connect().execute(sql).fetchall() == [(row_id,) for row_id in expected_ids]
