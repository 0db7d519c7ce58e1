"""A type, a date and a file name must mean what they say, or be refused (L3, L10)."""

import datetime
import subprocess

import pytest

from harness.cluster import BINARY_PATH
from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table, generate_table_name, load_or_refuse

pytestmark = pytest.mark.shares_cluster


@pytest.mark.parametrize("definition", ["INT DEFAULT 5", "INT NOT NULL", "INT PRIMARY KEY", "INT, other INT"])
def test_column_clause_is_refused(small_cluster, definition):
    table_name = create_empty_table(small_cluster, {"id": "INTEGER"})
    result = small_cluster.run_command("table", "add-column", table_name, "pallets", definition, check=False)
    assert "is more than a type" in result.stderr
    assert len(fetch_rows_in_utc(small_cluster, f"DESCRIBE wh.{table_name}")) == 1


@pytest.mark.parametrize(
    ("text", "expected_date"),
    [("2026-366", None), ("2024-366", datetime.date(2024, 12, 31)), ("2366-001", datetime.date(2366, 1, 1))],
)
def test_day_of_year(small_cluster, tmp_path, text, expected_date):
    table_name = create_empty_table(small_cluster, {"day": "DATE"})
    (tmp_path / "days.csv").write_text(f"day\n{text}\n")
    load_or_refuse(small_cluster, table_name, tmp_path / "days.csv", "--date-format", "%Y-%j")
    assert fetch_rows_in_utc(small_cluster, f"FROM wh.{table_name}") == ([(expected_date,)] if expected_date else [])


@pytest.mark.parametrize("pattern", ["~rows.csv", "~r*.csv", "*.csv"])
def test_file_name_with_tilde(small_cluster, tmp_path, pattern):
    table_name = generate_table_name()
    (tmp_path / "~rows.csv").write_text("id\n7\n")
    command = [BINARY_PATH, "load", table_name, pattern, "--create"]
    subprocess.run(command, env=small_cluster.environment, cwd=tmp_path, check=True, timeout=120)
    assert fetch_rows_in_utc(small_cluster, f"FROM wh.{table_name}") == [(7,)]
