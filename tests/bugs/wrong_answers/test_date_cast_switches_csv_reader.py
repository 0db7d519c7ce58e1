"""A CSV query that plain DuckDB accepts must get DuckDB's result, also if it casts a text column to a date."""

import pytest

JOIN_SQL = "FROM '{path}' JOIN wh.routes USING (route_id)"


@pytest.fixture(scope="module")
def paths(small_cluster):
    small_cluster.create_table("routes", "SELECT i AS route_id FROM range(1000) t(i)")
    sparse_path = small_cluster.directory / "sparse.csv"
    # closed_on is empty in DuckDB's sample of 20,480 rows, so DuckDB reads it as VARCHAR.
    rows = "".join(f"{index % 1000},,F\n" for index in range(25_000))
    sparse_path.write_text(f"route_id,closed_on,is_late\n{rows}2,2026-03-15,F\n")
    month_path = small_cluster.directory / "months.csv"
    month_path.write_text("route_id,closed_on\n1,14 Mar 2026\n2,15 Mar 2026\n")
    return {"sparse": sparse_path, "months": month_path}


def compare_with_duckdb(cluster, sql):
    expected_rows = cluster.connect_oracle().execute(sql).fetchall()
    assert cluster.connect().execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("file_name", "sql"),
    [
        ("sparse", f"SELECT max(is_late), max(closed_on::DATE) {JOIN_SQL}"),
        ("sparse", f"SELECT count(*) {JOIN_SQL} WHERE closed_on <> '' AND closed_on::DATE > DATE '2026-01-01'"),
        ("sparse", f"SELECT max(closed_on::DATE) {JOIN_SQL} WHERE closed_on LIKE '2026%'"),
        ("months", f"SELECT closed_on, try(closed_on::DATE) {JOIN_SQL} ORDER BY route_id"),
        ("months", f"SELECT max(coalesce(try(closed_on::DATE), strptime(closed_on, '%d %b %Y'))) {JOIN_SQL}"),
        ("sparse", "SELECT max(is_late), max(closed_on::DATE) FROM '{path}'"),
    ],
    ids=["other_column_retyped", "empty_text_test", "like", "try_cast_result", "strptime", "local_only"],
)
def test_date_cast_keeps_duckdb_result(small_cluster, paths, file_name, sql):
    compare_with_duckdb(small_cluster, sql.format(path=paths[file_name]))


def test_without_date_cast_control(small_cluster, paths):
    sql = f"SELECT max(is_late), max(closed_on) {JOIN_SQL} WHERE closed_on <> '' AND closed_on LIKE '2026%'"
    compare_with_duckdb(small_cluster, sql.format(path=paths["sparse"]))


def test_cast_that_no_row_reaches_keeps_text(small_cluster, paths):
    sql = "SELECT closed_on, (SELECT max(closed_on::DATE) FROM '{0}' WHERE route_id = 9) FROM '{0}' ORDER BY route_id"
    compare_with_duckdb(small_cluster, sql.format(paths["months"]))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT closed_on FROM (SELECT *, closed_on::DATE AS day FROM '{0}') ORDER BY route_id",
        "SELECT closed_on, CASE WHEN route_id = 9 AND closed_on::DATE > DATE '2026-01-01' THEN 1 END FROM '{0}'",
        "WITH plan AS (FROM '{0}') SELECT closed_on, (SELECT max(closed_on::DATE) FROM plan WHERE route_id = 9) "
        "FROM plan ORDER BY route_id",
    ],
    ids=["unused_column", "conjunction", "second_cte_reader"],
)
def test_rows_that_bypass_cast_keep_text(small_cluster, paths, sql):
    compare_with_duckdb(small_cluster, sql.format(paths["months"]))


@pytest.mark.xfail(reason="date_cast_switches_csv_reader", strict=True)
def test_outer_join_with_empty_table_keeps_text(small_cluster, paths):
    sql = """SELECT closed_on FROM '{}' LEFT JOIN (SELECT current_date AS day FROM wh.routes WHERE route_id < 0)
             ON day = closed_on ORDER BY route_id"""
    compare_with_duckdb(small_cluster, sql.format(paths["months"]))
