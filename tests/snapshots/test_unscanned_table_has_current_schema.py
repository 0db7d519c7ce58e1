"""A statement must have the current schema of a table that it binds but does not scan, also if it scans another."""

import duckdb
import pytest

pytestmark = pytest.mark.shares_cluster


QUERIES = {
    "removed_scan": "FROM wh.routes LEFT JOIN (FROM wh.{table_name} WHERE false) USING (id)",
    "describe": "SELECT (SELECT count(*) FROM (DESCRIBE wh.{table_name})), max(id) FROM wh.routes",
    "describe_scanned": "SELECT (SELECT count(*) FROM (DESCRIBE wh.{table_name})), max(id) FROM wh.{table_name}",
    "table_info": "SELECT (SELECT count(*) FROM pragma_table_info('wh.{table_name}')), max(id) FROM wh.routes",
    "kept_scan": "FROM wh.routes LEFT JOIN (FROM wh.{table_name} WHERE id < 0) USING (id)",
}


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("routes", "SELECT 1 AS id")
    return small_cluster


def assert_current_schema(cluster, table_name):
    cluster.create_table(table_name, "SELECT 1 AS id, 2 AS weight_kg")
    query = QUERIES[table_name].format(table_name=table_name)
    with cluster.connect() as connection:
        connection.execute(f"PREPARE report AS {query}")
        cluster.run_command("table", "add-column", table_name, "note", "VARCHAR")
        try:
            rows = connection.execute("EXECUTE report").fetchall()
        except duckdb.Error as error:
            if "SCHEMA_CHANGED" not in str(error):
                raise
            rows = connection.execute("EXECUTE report").fetchall()
    with cluster.connect() as connection:
        assert rows == connection.execute(query).fetchall()


@pytest.mark.parametrize("table_name", ["removed_scan", "describe", "describe_scanned", "table_info"])
def test_prepared_statement_sees_added_column(warehouse, table_name):
    assert_current_schema(warehouse, table_name)


def test_kept_scan_control(warehouse):
    assert_current_schema(warehouse, "kept_scan")


@pytest.mark.parametrize("query_name", ["removed_scan", "describe", "describe_scanned", "table_info"])
def test_statement_with_cached_schema_sees_added_column(warehouse, query_name):
    table_name = f"cached_{query_name}"
    warehouse.create_table(table_name, "SELECT 1 AS id, 2 AS weight_kg")
    query = QUERIES[query_name].format(table_name=table_name)
    with warehouse.connect() as connection:
        old_rows = connection.execute(query).fetchall()
        warehouse.run_command("table", "add-column", table_name, "note", "VARCHAR")
        rows = connection.execute(query).fetchall()
    with warehouse.connect() as connection:
        assert old_rows != rows == connection.execute(query).fetchall()
