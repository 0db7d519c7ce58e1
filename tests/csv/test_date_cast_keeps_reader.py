"""A CSV query that plain DuckDB accepts must get DuckDB's result, also if it casts a text column to a date."""

import datetime

import duckdb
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
    small_cluster.create_table("depots", "SELECT i AS route_id FROM range(3) t(i)")
    depot_path = small_cluster.directory / "depots.csv"
    depot_path.write_text("route_id\n0\n1\n2\n")
    return {"sparse": sparse_path, "months": month_path, "depots": depot_path}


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


DAYS_SQL = "SELECT DISTINCT DATE '2026-03-15' + route_id::INTEGER AS day FROM {source} WHERE {condition}"
OUTER_JOINS = {
    "left": "SELECT closed_on FROM '{path}' LEFT JOIN ({days}) ON day = closed_on ORDER BY closed_on",
    "right": "SELECT closed_on FROM ({days}) RIGHT JOIN '{path}' ON day = closed_on ORDER BY closed_on",
    "full": "SELECT closed_on FROM '{path}' FULL JOIN ({days}) ON day = closed_on ORDER BY route_id",
    "cte": "WITH days AS ({days}), plan AS (FROM '{path}') "
    "SELECT closed_on FROM plan LEFT JOIN days ON day = closed_on GROUP BY ALL ORDER BY ALL",
    "two_joins": "SELECT closed_on FROM '{path}' LEFT JOIN ({days}) a ON a.day = closed_on "
    "LEFT JOIN ({days} AND false) b ON b.day = closed_on ORDER BY closed_on",
}
DATE_ROWS = [(datetime.date(2026, 3, 14),), (datetime.date(2026, 3, 15),)]


def build_outer_join(paths, join_name, source, condition):
    days_sql = DAYS_SQL.format(source=source.format(**paths), condition=condition)
    return OUTER_JOINS[join_name].format(path=paths["months"], days=days_sql)


@pytest.mark.xfail(reason="date_cast_switches_csv_reader", strict=True, raises=AssertionError)
@pytest.mark.parametrize("join_name", OUTER_JOINS)
@pytest.mark.parametrize("source", ["wh.depots", "'{depots}'", "range(3) t(route_id)"])
def test_outer_join_with_empty_table_keeps_text(small_cluster, paths, join_name, source):
    compare_with_duckdb(small_cluster, build_outer_join(paths, join_name, source, "route_id < 0"))


@pytest.mark.parametrize("join_name", OUTER_JOINS)
@pytest.mark.parametrize("source", ["wh.depots", "'{depots}'", "range(3) t(route_id)"])
def test_outer_join_with_rows_gives_dates(small_cluster, paths, join_name, source):
    sql = build_outer_join(paths, join_name, source, "route_id < 1")
    assert small_cluster.connect().execute(sql).fetchall() == DATE_ROWS


def test_empty_side_on_which_duckdb_fails_gives_dates(small_cluster, paths):
    """DuckDB builds the hash table on the smaller file, so it casts every row."""
    sql = f"""SELECT closed_on FROM '{paths["months"]}'
              LEFT JOIN (SELECT current_date AS day FROM wh.routes WHERE route_id < 0) ON day = closed_on
              ORDER BY route_id"""
    with pytest.raises(duckdb.ConversionException):
        small_cluster.connect_oracle().execute(sql)
    assert small_cluster.connect().execute(sql).fetchall() == DATE_ROWS


@pytest.mark.xfail(reason="date_cast_switches_csv_reader", strict=True, raises=AssertionError)
def test_empty_correlated_subquery_keeps_text(small_cluster, paths):
    days_sql = DAYS_SQL.format(source="wh.depots", condition="route_id < 0")
    sql = f"SELECT closed_on FROM '{paths['months']}' WHERE NOT EXISTS (FROM ({days_sql}) WHERE day = closed_on)"
    compare_with_duckdb(small_cluster, sql + " ORDER BY route_id")
