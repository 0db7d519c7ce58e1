"""A cast of CSV dates such as `14 Mar 2026` must work with any parameter, in a view, and after add-column."""

import datetime

import pytest

DAYS = [datetime.date(2026, 3, 14), datetime.date(2026, 4, 15)]
PARAMETER_QUERY = """
    SELECT due, sum(weight * $rate) AS total FROM wh.shipments JOIN '{path}' USING (route_id)
    WHERE due::DATE > $start GROUP BY due HAVING total > 0 {order}
"""
CAST_QUERY = """
    SELECT due, sum(weight) FROM wh.shipments JOIN {source} USING (route_id)
    WHERE due::DATE > DATE '2026-01-01' GROUP BY due
"""


@pytest.fixture(scope="module")
def path(small_cluster):
    for name in ("shipments", "widened", "unchanged"):
        small_cluster.create_table(name, "SELECT 1 + i % 2 AS route_id, i AS weight FROM range(10) r(i)")
    path = small_cluster.directory / "plan.csv"
    path.write_text("route_id,due\n1,14 Mar 2026\n2,15 Apr 2026\n")
    return path


@pytest.fixture
def connection(small_cluster, path):
    with small_cluster.connect() as connection:
        yield connection


def fetch_days(connection, sql, parameters=None):
    return sorted(row[0] for row in connection.execute(sql, parameters).fetchall())


@pytest.mark.parametrize("order", ["", "ORDER BY due"], ids=["unsorted", "sorted"])
@pytest.mark.parametrize("rate", [10.0, 0.05, pytest.param(11.0, id="control")])
def test_result_does_not_depend_on_parameter(connection, path, rate, order):
    parameters = {"rate": rate, "start": datetime.date(2026, 1, 1)}
    assert fetch_days(connection, PARAMETER_QUERY.format(path=path, order=order), parameters) == DAYS


def test_view_of_the_statement(connection, path):
    connection.execute("CREATE VIEW totals AS " + CAST_QUERY.format(source=f"'{path}'"))
    assert len(fetch_days(connection, "FROM totals")) == len(DAYS)


def test_view_of_the_file(connection, path):
    connection.execute(f"CREATE VIEW plan AS FROM '{path}'")
    assert len(fetch_days(connection, CAST_QUERY.format(source="plan"))) == len(DAYS)


def test_without_view_control(connection, path):
    assert fetch_days(connection, CAST_QUERY.format(source=f"'{path}'")) == DAYS


@pytest.mark.parametrize("table_name", ["widened", pytest.param("unchanged", id="control")])
def test_date_parameter_after_add_column(small_cluster, connection, path, table_name):
    sql = f"SELECT due, count(*) FROM wh.{table_name} JOIN '{path}' USING (route_id) WHERE due > ? GROUP BY due"
    assert fetch_days(connection, sql, [datetime.date(2026, 1, 1)]) == DAYS
    if table_name == "widened":
        small_cluster.run_command("table", "add-column", table_name, "extra", "BIGINT")
    assert fetch_days(connection, sql, [datetime.date(2026, 1, 1)]) == DAYS


@pytest.mark.parametrize("order", ["", "ORDER BY 1"], ids=["unsorted", "sorted"])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT due AS day, count(*) {rows} GROUP BY 1, day",
        "SELECT due, 42 AS answer, count(*) {rows} GROUP BY due, 2, answer",
        "SELECT due, route_id + 1 AS next_id, count(*) {rows} GROUP BY 1, next_id, 2",
        "SELECT due, 42 AS answer, sum(weight * $rate) AS total {rows} GROUP BY due, 2, answer HAVING total > $bound",
    ],
)
def test_repeated_group_key(connection, path, template, order):
    rows = f"FROM wh.shipments JOIN '{path}' USING (route_id) WHERE due::DATE > DATE '2026-01-01'"
    parameters = {"rate": 10.0, "bound": 0} if "$" in template else None
    assert fetch_days(connection, f"{template.format(rows=rows)} {order}", parameters) == DAYS


@pytest.mark.parametrize(
    ("table_name", "sql"),
    [
        ("uses_new_column", "SELECT due, count(extra) FROM {source} WHERE due::DATE > ? GROUP BY due ORDER BY due"),
        (
            "binds_every_column",
            "SELECT DISTINCT due FROM (FROM {source} WHERE due::DATE > ? AND t IS NOT NULL) ORDER BY due",
        ),
        ("compares_new_column", "SELECT due, count(extra) FROM {source} WHERE due > ? GROUP BY due ORDER BY due"),
    ],
)
def test_dates_after_add_column(small_cluster, path, table_name, sql):
    small_cluster.create_table(table_name, "SELECT 1 + i % 2 AS route_id FROM range(10) r(i)")
    with small_cluster.connect() as connection:
        connection.execute(f"FROM wh.{table_name}").fetchall()
        small_cluster.run_command("table", "add-column", table_name, "extra", "BIGINT")
        source = f"wh.{table_name} t JOIN '{path}' USING (route_id)"
        assert fetch_days(connection, sql.format(source=source), [datetime.date(2026, 1, 1)]) == DAYS


@pytest.mark.parametrize("rate", [10.0, 11.0])
def test_returned_column_and_cast_of_other_column(connection, tmp_path, rate):
    path = tmp_path / "payments.csv"
    path.write_text("route_id,due,paid\n1,14 Mar 2026,20 Mar 2026\n2,15 Apr 2026,16 Apr 2026\n")
    sql = PARAMETER_QUERY.replace("AS total", "AS total, max(paid::DATE)").format(path=path, order="ORDER BY due")
    rows = connection.execute(sql, {"rate": rate, "start": datetime.date(2026, 1, 1)}).fetchall()
    assert rows == [(DAYS[0], 20 * rate, datetime.date(2026, 3, 20)), (DAYS[1], 25 * rate, datetime.date(2026, 4, 16))]


@pytest.mark.parametrize("rate", [10.0, 11.0])
@pytest.mark.parametrize("kind", ["VIEW", "TEMP VIEW"])
def test_view_has_date_column(connection, path, kind, rate):
    connection.execute(f"CREATE {kind} plan AS FROM '{path}'")
    sql = PARAMETER_QUERY.replace("'{path}'", "plan").format(order="")
    rows = connection.execute(sql, {"rate": rate, "start": datetime.date(2026, 4, 1)}).fetchall()
    assert rows == [(DAYS[1], 25 * rate)]


def test_view_that_hides_the_column_sorts_dates(connection, tmp_path):
    path = tmp_path / "days.csv"
    path.write_text("route_id,due\n1,02 Apr 2026\n2,15 Mar 2026\n")
    connection.execute(
        f"CREATE VIEW routes AS SELECT route_id FROM '{path}' WHERE due::DATE > DATE '2026-01-01' ORDER BY due"
    )
    assert connection.execute("FROM routes").fetchall() == [(2,), (1,)]


def test_unused_view_does_not_change_the_type(connection, path):
    connection.execute(f"CREATE VIEW plan AS FROM '{path}'")
    sql = CAST_QUERY.format(source=f"'{path}'")
    assert fetch_days(connection, sql) == DAYS
    assert sorted(row[0] for row in connection.sql(sql).fetchall()) == DAYS
    assert (
        fetch_days(
            connection, PARAMETER_QUERY.format(path=path, order=""), {"rate": 11.0, "start": datetime.date(2026, 1, 1)}
        )
        == DAYS
    )


@pytest.mark.parametrize(
    "clause", ["WHERE due > DATE '2026-01-01'", "WHERE due::DATE > DATE '2026-01-01' ORDER BY due"]
)
def test_view_column_is_used_as_date(connection, path, clause):
    connection.execute(f"CREATE VIEW plan AS FROM '{path}'")
    assert fetch_days(connection, f"SELECT due FROM plan {clause}") == DAYS
