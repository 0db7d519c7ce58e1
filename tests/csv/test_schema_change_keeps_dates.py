"""A query on a CSV file with month names must not fail because an unrelated table was created (C9, S9)."""

from datetime import date

from harness.tables import generate_table_name


def query_plan(cluster, path, creates_table, adds_column=False):
    path.write_text("id,day\n1,2 Feb 2024\n2,14 Mar 2024\n")
    table_name = generate_table_name()
    cluster.create_table(table_name, "SELECT 1 AS id, 10 AS kg")
    with cluster.connect() as connection:
        connection.execute(f"FROM wh.{table_name}").fetchall()
        if creates_table:
            cluster.create_table(generate_table_name(), "SELECT 1 AS id")
        if adds_column:
            cluster.run_command("table", "add-column", table_name, "note", "VARCHAR")
        return connection.execute(f"SELECT year(day) FROM '{path}' JOIN wh.{table_name} USING (id)").fetchall()


def test_query_after_creation_of_unrelated_table(small_cluster, tmp_path):
    assert query_plan(small_cluster, tmp_path / "plan.csv", creates_table=True) == [(2024,)]


def test_query_without_schema_change_control(small_cluster, tmp_path):
    assert query_plan(small_cluster, tmp_path / "plan.csv", creates_table=False) == [(2024,)]


def test_query_after_change_of_its_table(small_cluster, tmp_path):
    assert query_plan(small_cluster, tmp_path / "plan.csv", creates_table=False, adds_column=True) == [(2024,)]


def test_error_of_outdated_schema_keeps_dates(small_cluster, tmp_path):
    path, table_name = tmp_path / "plan.csv", generate_table_name()
    path.write_text("id,day\n1,2 Feb 2024\n")
    small_cluster.create_table(table_name, "SELECT 1 AS id")
    with small_cluster.connect() as connection:
        connection.execute(f"FROM wh.{table_name}").fetchall()
        small_cluster.run_command("table", "add-column", table_name, "note", "VARCHAR")
        sql = f"SELECT day, note FROM '{path}' JOIN wh.{table_name} USING (id)"
        assert connection.execute(sql).fetchall() == [(date(2024, 2, 2), None)]
