"""A lazy PIVOT must take its labels and its values from one state of its inputs (B3, S1)."""

import duckdb
import pytest

from harness.tables import generate_table_name

STATUSES = "FROM (VALUES ('late', 'L'), ('ok', 'O')) t(status, code)"


def create_shipments(cluster):
    table_name = generate_table_name()
    cluster.create_table(table_name, "FROM (VALUES ('late', 10), ('ok', 20)) t(status, kg)")
    return table_name


def check_one_snapshot(cluster, fetch_rows):
    table_name = create_shipments(cluster)
    with cluster.connect() as connection:
        relation = connection.sql(f"PIVOT wh.{table_name} ON status USING sum(kg)")
        cluster.load_query(table_name, "FROM (VALUES ('damaged', 7), ('ok', 100)) t(status, kg)")
        assert fetch_rows(relation) in ([(10, 20)], [(7, 10, 120)])


def test_query_method_of_relation(small_cluster):
    with pytest.raises(duckdb.Error, match="a PIVOT has other columns"):
        check_one_snapshot(small_cluster, lambda relation: relation.query("totals", "FROM totals").fetchall())


def test_fetch_control(small_cluster):
    check_one_snapshot(small_cluster, lambda relation: relation.fetchall())


def check_replaced_table(cluster, first_statement):
    table_name = create_shipments(cluster)
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE statuses AS {STATUSES}")
        source = f"SELECT code, kg FROM wh.{table_name} JOIN statuses USING (status)"
        relation = connection.sql(f"PIVOT ({source}) ON code USING sum(kg)")
        cluster.load_query(table_name, "SELECT 'ok' AS status, 100 AS kg")
        connection.execute(f"{first_statement}; CREATE OR REPLACE TABLE statuses AS {STATUSES}")
        assert relation.fetchall() == [(10, 120)]


def test_uncommitted_local_table(small_cluster):
    check_replaced_table(small_cluster, "BEGIN")


def test_committed_local_table_control(small_cluster):
    check_replaced_table(small_cluster, "SELECT 1")


@pytest.mark.parametrize(
    ("change", "expected_rows"),
    [
        ("INSERT INTO statuses VALUES ('ok', 'O')", [(10, 240)]),
        ("UPDATE statuses SET code = 'X' WHERE code = 'O'", None),
        ("INSERT INTO statuses VALUES ('ok', 'A')", None),
    ],
)
def test_labels_include_uncommitted_changes(small_cluster, change, expected_rows):
    table_name = create_shipments(small_cluster)
    with small_cluster.connect() as connection:
        connection.execute(f"CREATE TABLE statuses AS {STATUSES}")
        source = f"SELECT code, kg FROM wh.{table_name} JOIN statuses USING (status), (SELECT count(*) FROM statuses)"
        relation = connection.sql(f"PIVOT ({source}) ON code USING sum(kg)")
        small_cluster.load_query(table_name, "SELECT 'ok' AS status, 100 AS kg")
        connection.execute(f"BEGIN; {change}")
        if expected_rows:
            assert relation.fetchall() == expected_rows
        else:
            with pytest.raises(duckdb.Error, match="a PIVOT has other columns"):
                relation.fetchall()
