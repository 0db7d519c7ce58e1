"""`table add-column` must not change the meaning of an existing view."""

from harness.commands import create_view
from harness.queries import fetch_sorted_rows

SALES_SQL = """
    SELECT i AS id, (i % 7)::INTEGER AS store, TIMESTAMP '2026-01-01' + INTERVAL (i % 90) DAY AS sold_at
    FROM range(50000) AS t(i)"""
CUSTOMERS_SQL = "SELECT i AS id, {{'city': 'city ' || i % 3}} AS {} FROM range(50000) AS t(i)"


def add_column_beside_alias(cluster, table, column):
    path = cluster.create_table(table, SALES_SQL)
    create_view(
        cluster,
        f"{table}_monthly",
        f"SELECT date_trunc('month', sold_at) AS month, count(*) FROM {table} GROUP BY month",
    )
    cluster.run_command("table", "add-column", table, column, "INTEGER")
    return path


def test_table_is_readable_after_column_named_as_view_alias(small_cluster):
    add_column_beside_alias(small_cluster, "sales_read", "month")
    assert small_cluster.connect().execute("SELECT store FROM wh.sales_read WHERE id = 8").fetchall() == [(1,)]


def test_table_compacts_after_column_named_as_view_alias(small_cluster):
    path = add_column_beside_alias(small_cluster, "sales_compact", "month")
    small_cluster.run_command("load", "sales_compact", path, "--allow-missing-columns")
    small_cluster.run_command("compact", "sales_compact")


def test_other_column_name_control(small_cluster):
    path = add_column_beside_alias(small_cluster, "sales_control", "period")
    assert small_cluster.connect().execute("SELECT store FROM wh.sales_control WHERE id = 8").fetchall() == [(1,)]
    small_cluster.run_command("load", "sales_control", path, "--allow-missing-columns")
    small_cluster.run_command("compact", "sales_control")


def count_by_added_column(cluster, table, struct_column):
    cluster.create_table(table, CUSTOMERS_SQL.format(struct_column))
    create_view(cluster, f"{table}_cities", f"SELECT {struct_column}.city, count(*) FROM {table} GROUP BY ALL")
    cluster.run_command("table", "add-column", table, "city", "VARCHAR")
    return fetch_sorted_rows(cluster.connect(), f"SELECT t.city, count(*) FROM wh.{table} AS t GROUP BY ALL")


def test_added_column_is_null_beside_struct_field(small_cluster):
    assert count_by_added_column(small_cluster, "customer", "customer") == [(None, 50000)]


def test_added_column_is_null_beside_struct_field_control(small_cluster):
    assert count_by_added_column(small_cluster, "client", "address") == [(None, 50000)]
