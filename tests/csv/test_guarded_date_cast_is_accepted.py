"""A cast of dates such as 14 Mar 2024 also works under CASE and coalesce, as in c996b9a (C9)."""

import pytest


def count_late_rows(cluster, path, expression):
    path.write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n")
    return cluster.connect().execute(f"SELECT {expression} FROM '{path}'").fetchall()


@pytest.mark.parametrize(
    "expression",
    [
        "sum(CASE WHEN day::DATE > DATE '2024-03-01' THEN 1 ELSE 0 END)",
        "count(*) FILTER (coalesce(day::DATE, DATE '2000-01-01') > DATE '2024-03-01')",
        "count(CASE WHEN id = 2 THEN day::DATE END)",
    ],
    ids=["first_condition", "first_argument", "reached_branch"],
)
def test_guarded_cast_parses_month_names(small_cluster, tmp_path, expression):
    assert count_late_rows(small_cluster, tmp_path / "plan.csv", expression) == [(1,)]


def test_unguarded_cast_control(small_cluster, tmp_path):
    expression = "count(*) FILTER (day::DATE > DATE '2024-03-01')"
    assert count_late_rows(small_cluster, tmp_path / "plan.csv", expression) == [(1,)]
