"""After `add-column`, a statement that reads a Python relation by its variable name must not keep its old meaning."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


# `total` means the alias until the table has a column with that name.
RELATION_QUERY = "SELECT id, id * 2 AS total FROM wh.{table_name} WHERE total > 5"


def count_after_add_column(cluster, table_name, column_name):
    cluster.create_table(table_name, "SELECT i AS id, i % 3 AS route FROM range(10) r(i)")
    with cluster.connect() as connection:
        large_orders = connection.sql(RELATION_QUERY.format(table_name=table_name))  # noqa: F841
        query = "SELECT count(*) FROM large_orders"
        assert connection.execute(query).fetchall() == [(7,)]
        cluster.run_command("table", "add-column", table_name, column_name, "BIGINT")
        try:
            return connection.execute(query).fetchall()
        except duckdb.Error as error:
            if "SCHEMA_CHANGED" not in str(error):
                raise
            return connection.execute(query).fetchall()


def test_relation_is_bound_to_added_column(small_cluster):
    assert count_after_add_column(small_cluster, "orders", "total") == [(0,)]


def test_unrelated_column_control(small_cluster):
    assert count_after_add_column(small_cluster, "other_orders", "note") == [(7,)]
