"""A view of a PIVOT relation must not make other statements read an old snapshot, or fail (B4, S2)."""

import duckdb
import pytest

from harness.tables import generate_table_name

STATEMENTS = {
    "column_alias": "SELECT sum(kg) AS total FROM wh.{}",
    "cte_name": "WITH total AS (SELECT sum(kg) FROM wh.{}) FROM total",
    "query_table": "SELECT sum(kg) FROM query_table('wh.{}')",
}


def connect_with_pivot_view(cluster, new_status="damaged"):
    """Creates the view `total`, then commits 107 kg. Returns the connection and the table's name."""
    table_name = generate_table_name()
    cluster.create_table(table_name, "FROM (VALUES ('late', 10), ('ok', 20)) t(status, kg)")
    connection = cluster.connect().execute("SET memory_limit = '3GB'; SET max_temp_directory_size = '1GB'")
    connection.sql(f"PIVOT wh.{table_name} ON status USING sum(kg)").create_view("total")
    cluster.load_query(table_name, f"FROM (VALUES ('{new_status}', 7), ('ok', 100)) t(status, kg)")
    return connection, table_name


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_without_the_view_sees_the_commit(small_cluster, name):
    connection, table_name = connect_with_pivot_view(small_cluster)
    assert connection.execute(STATEMENTS[name].format(table_name)).fetchall() == [(137,)]


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_without_the_view_does_not_fail(small_cluster, name):
    connection, table_name = connect_with_pivot_view(small_cluster)
    connection.execute(f"FROM wh.{table_name}").fetchall()
    assert connection.execute(STATEMENTS[name].format(table_name)).fetchall() == [(137,)]


@pytest.mark.parametrize("statement", ["DROP VIEW total", "CREATE OR REPLACE VIEW total AS SELECT 1"])
def test_outdated_view_can_be_removed(small_cluster, statement):
    connection, table_name = connect_with_pivot_view(small_cluster)
    connection.execute(f"FROM wh.{table_name}").fetchall()
    connection.execute(statement)


def test_outdated_view_can_be_created_again(small_cluster):
    connection, table_name = connect_with_pivot_view(small_cluster)
    connection.execute(f"FROM wh.{table_name}").fetchall()
    connection.sql(f"PIVOT wh.{table_name} ON status USING sum(kg)").create_view("total")
    assert connection.execute("FROM total").fetchall() == [(7, 10, 120)]


@pytest.mark.parametrize("reads_with_cursor", [False, True])
def test_new_statement_with_the_view_sees_the_commit(small_cluster, reads_with_cursor):
    connection, table_name = connect_with_pivot_view(small_cluster)
    sql = f"SELECT sum(kg) FROM wh.{table_name}"
    if reads_with_cursor:
        assert connection.cursor().execute(sql).fetchall() == [(137,)]
    try:
        assert connection.execute(f"SELECT ({sql}) FROM total").fetchall() == [(137,)]
    except duckdb.Error as error:
        assert "SCHEMA_CHANGED" in str(error)  # noqa: PT017 (success is correct too)


@pytest.mark.parametrize("name", STATEMENTS)
def test_no_new_label_control(small_cluster, name):
    connection, table_name = connect_with_pivot_view(small_cluster, new_status="late")
    assert connection.execute(STATEMENTS[name].format(table_name)).fetchall() == [(137,)]
