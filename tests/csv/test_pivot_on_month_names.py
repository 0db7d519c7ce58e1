"""A PIVOT on a CSV column of dates such as `14 Mar 2026` must return its aggregates or fail (A1, B3)."""

import datetime
import re

import duckdb
import pytest

CSV_TEXTS = {
    "month_names": "route_id,due,paid\n1,14 Mar 2026,20 Mar 2026\n2,15 Apr 2026,16 Apr 2026\n",
    "iso": "route_id,due,paid\n1,2026-03-14,2026-03-20\n2,2026-04-15,2026-04-16\n",
}
SOURCE = "wh.shipments JOIN '{path}' USING (route_id)"
# Each value is a statement, and the cells of its one row.
CASES = {
    "same_column": (f"PIVOT (FROM {SOURCE}) ON due USING max(date_diff('day', shipped, due)) GROUP BY mode", [13, 45]),
    "other_column": (
        f"PIVOT (FROM {SOURCE}) ON due USING max(date_diff('day', shipped, paid)) GROUP BY mode",
        [19, 46],
    ),
    "comparison": (f"PIVOT (FROM {SOURCE}) ON due USING sum(if(paid > shipped, 1, 0)) GROUP BY mode", [5, 5]),
}


@pytest.fixture(scope="module")
def connection(small_cluster):
    small_cluster.create_table(
        "shipments", "SELECT 1 + i % 2 AS route_id, 'air' AS mode, DATE '2026-03-01' AS shipped FROM range(10) r(i)"
    )
    with small_cluster.connect() as connection:
        yield connection


def fetch_cells(connection, tmp_path, format_name, sql):
    path = tmp_path / "plan.csv"
    path.write_text(CSV_TEXTS[format_name])
    ((_, *cells),) = connection.execute(sql.format(path=path)).fetchall()
    return cells


@pytest.mark.parametrize("name", CASES)
def test_pivot_has_its_aggregates_or_fails(connection, tmp_path, name):
    sql, expected_cells = CASES[name]
    try:
        cells = fetch_cells(connection, tmp_path, "month_names", sql)
    except duckdb.Error:
        return  # Plain DuckDB fails too.
    assert cells == expected_cells


@pytest.mark.parametrize("name", CASES)
def test_iso_dates_control(connection, tmp_path, name):
    sql, expected_cells = CASES[name]
    assert fetch_cells(connection, tmp_path, "iso", sql) == expected_cells


def test_aggregate_without_dates_control(connection, tmp_path):
    sql = f"PIVOT (FROM {SOURCE}) ON due USING count(*) GROUP BY mode"
    assert fetch_cells(connection, tmp_path, "month_names", sql) == [5, 5]


DAYS = [datetime.date(2026, 3, 2) + datetime.timedelta(days=9 * index) for index in range(24)]
LATE = "(SELECT mode, due, due::DATE - shipped AS late FROM {source})"
RECENT = "(FROM {source} WHERE due::DATE > DATE '2026-01-01')"
PIVOTS = {
    "binder_error": "PIVOT (FROM {source}) ON due USING max(date_diff('day', shipped, paid)) GROUP BY mode",
    "two_keys": "PIVOT (FROM {source}) ON mode, due USING max(date_diff('day', shipped, paid)) GROUP BY shipped",
    "other_key": "PIVOT (FROM {source}) ON route_id USING max(date_diff('day', shipped, paid)) GROUP BY mode",
    "cast_in_source": f"PIVOT {LATE} ON due USING max(late)",
    "cast_in_aggregate": "PIVOT (FROM {source}) ON due USING max(due::DATE - shipped) GROUP BY mode",
    "cast_of_other_column": "PIVOT (FROM {source}) ON due USING max(paid::DATE - shipped) GROUP BY mode",
    "cast_in_filter": f"PIVOT {RECENT} ON due USING max(route_id) GROUP BY mode",
    "cast_in_key": "PIVOT (FROM {source}) ON due::DATE USING max(route_id) GROUP BY mode",
    "returned_dates": f"PIVOT {RECENT} ON due USING max(paid::DATE - shipped) GROUP BY paid",
}
CAST_NAMES = [name for name in PIVOTS if name.startswith("cast")]
TABLES = {
    "remote": "wh.shipments",
    "local": "(SELECT 1 + i AS route_id, 'air' AS mode, DATE '2026-03-01' AS shipped FROM range(2) r(i))",
}


def write_source(directory, date_format, day_count, table="wh.shipments"):
    path = directory / f"{'iso' if '-' in date_format else 'month_names'}.csv"
    lines = [
        f"{1 + index % 2},{day:{date_format}},{day + datetime.timedelta(days=index):{date_format}}\n"
        for index, day in enumerate(DAYS[:day_count])
    ]
    path.write_text("route_id,due,paid\n" + "".join(lines))
    return f"{table} JOIN '{path}' USING (route_id)"


def convert_to_iso(value):
    return re.sub(
        r"\d\d \w{3} \d{4}", lambda match: str(datetime.datetime.strptime(match[0], "%d %b %Y").date()), str(value)
    )


def fetch_labelled_rows(result):
    """Returns the rows as sorted pairs of a label and a cell, with dates in ISO 8601."""
    labels = [convert_to_iso(column[0]) for column in result.description]
    return sorted(sorted(zip(labels, map(convert_to_iso, row), strict=True)) for row in result.fetchall())


# DuckDB plans a PIVOT with more than 20 labels in another way.
@pytest.mark.parametrize("day_count", [6, 24])
@pytest.mark.parametrize("table_kind", TABLES)
@pytest.mark.parametrize("name", PIVOTS)
def test_pivot_equals_that_of_iso_dates(connection, tmp_path, name, table_kind, day_count):
    actual_rows, expected_rows = (
        fetch_labelled_rows(
            connection.execute(
                PIVOTS[name].format(source=write_source(tmp_path, date_format, day_count, TABLES[table_kind]))
            )
        )
        for date_format in ("%d %b %Y", "%Y-%m-%d")
    )
    assert actual_rows == expected_rows


@pytest.mark.parametrize("day_count", [6, 24])
@pytest.mark.parametrize("name", CAST_NAMES)
def test_relation_equals_that_of_iso_dates(connection, tmp_path, name, day_count):
    actual_rows, expected_rows = (
        fetch_labelled_rows(connection.sql(PIVOTS[name].format(source=write_source(tmp_path, date_format, day_count))))
        for date_format in ("%d %b %Y", "%Y-%m-%d")
    )
    assert actual_rows == expected_rows


@pytest.mark.parametrize(
    "script",
    [
        "BEGIN; CREATE TEMP TABLE result AS {}; COMMIT; FROM result",
        "CREATE TEMP TABLE result AS {}; FROM result",
        "WITH result AS ({}) FROM result",
    ],
)
def test_pivot_within_statement(small_cluster, connection, tmp_path, script):
    sql = PIVOTS["binder_error"].format(source=write_source(tmp_path, "%d %b %Y", 2))
    with small_cluster.connect() as other_connection:
        assert other_connection.execute(script.format(sql)).fetchall() == [("air", 1, 11)]


def test_prepared_pivot_is_executed_twice(connection, tmp_path):
    sql = PIVOTS["binder_error"].format(source=write_source(tmp_path, "%d %b %Y", 2))
    connection.executemany(f"SELECT *, ? FROM ({sql})", [[1], [2]])
    assert connection.fetchall() == [("air", 1, 11, 2)]


@pytest.mark.parametrize("day_count", [6, 24])
def test_labels_are_dates_without_cast(connection, tmp_path, day_count):
    source = write_source(tmp_path, "%d %b %Y", day_count)
    result = connection.execute(f"PIVOT {LATE.format(source=source)} ON due USING count(*) GROUP BY mode")
    assert [column[0] for column in result.description[1:]] == [str(day) for day in DAYS[:day_count]]
    assert result.fetchall() == [("air", *[5] * day_count)]


@pytest.mark.parametrize("day_count", [6, 24])
@pytest.mark.parametrize("aggregate", ["max(due::DATE - shipped)", "max(date_diff('day', shipped, due))"])
def test_listed_labels_match(connection, tmp_path, aggregate, day_count):
    labels = ", ".join(f"'{day}'" for day in DAYS[:day_count])
    source = write_source(tmp_path, "%d %b %Y", day_count)
    rows = connection.execute(f"PIVOT (FROM {source}) ON due IN ({labels}) USING {aggregate} GROUP BY mode").fetchall()
    assert rows == [("air", *range(1, 9 * day_count, 9))]


@pytest.mark.parametrize("script", ["{table}; {pivot}", "BEGIN; {table}; {pivot}"], ids=["committed", "uncommitted"])
def test_source_with_temporary_table(small_cluster, connection, tmp_path, script):
    source = write_source(tmp_path, "%d %b %Y", 2, "routes JOIN wh.shipments USING (route_id)")
    table = "CREATE TEMP TABLE routes AS FROM range(3) r(route_id)"
    pivot = f"PIVOT (FROM {source}) ON mode USING max(paid::DATE - shipped) GROUP BY paid ORDER BY paid"
    with small_cluster.connect() as other_connection:
        rows = other_connection.execute(script.format(table=table, pivot=pivot)).fetchall()
        assert rows == [(datetime.date(2026, 3, 2), 1), (datetime.date(2026, 3, 12), 11)]
        assert other_connection.execute("SELECT count(*) FROM routes").fetchall() == [(3,)]


SHELL_TABLES = {"prefix": "wh.shipments", "no_prefix": "shipments", "local": TABLES["local"]}


def check_shell_pivot(cluster, directory, name, table_kind, first_statement=""):
    sql = PIVOTS[name].format(source=write_source(directory, "%d %b %Y", 2, SHELL_TABLES[table_kind]))
    output = cluster.run_command("sql", "--format", "csv", "-c", first_statement + sql).stdout
    assert convert_to_iso(output).split() == [
        "mode,2026-03-02,2026-03-11",
        "air,1,11" if name == "binder_error" else "air,1,10",
    ]


@pytest.mark.parametrize(
    ("name", "table_kind"),
    [
        *(("cast_in_source", table_kind) for table_kind in SHELL_TABLES),
        ("binder_error", "prefix"),
        ("binder_error", "no_prefix"),
        ("binder_error", "local"),
    ],
)
def test_first_statement_of_shell(small_cluster, connection, tmp_path, name, table_kind):
    check_shell_pivot(small_cluster, tmp_path, name, table_kind)


@pytest.mark.parametrize("name", ["binder_error", "cast_in_source"])
def test_local_pivot_in_later_statement_of_shell(small_cluster, connection, tmp_path, name):
    check_shell_pivot(
        small_cluster, tmp_path, name, "local", f"CREATE TABLE copied AS FROM '{tmp_path}/month_names.csv'; "
    )
