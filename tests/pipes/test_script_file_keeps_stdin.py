"""With `splitplan sql -f`, '/dev/stdin' must be the command's standard input, as with -c and with `duckdb -f`."""

import subprocess

import pytest

from harness.cluster import BINARY_PATH

SQL = """SELECT count(*) AS shipment_count FROM wh.shipments
JOIN read_csv('/dev/stdin', delim = chr(9), header = false, names = ['customer']) USING (customer);
"""


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", "SELECT 'C' || i % 10 AS customer FROM range(100) t(i)")


def count_piped_customers(cluster, *arguments):
    command = [BINARY_PATH, "sql", "--format", "csv", *arguments]
    result = subprocess.run(
        command, input="C1\nC2\n", env=cluster.environment, text=True, capture_output=True, timeout=60
    )
    assert result.returncode == 0, result.stderr
    return result.stdout.split()


def test_script_file_reads_piped_rows(small_cluster, tmp_path):
    script_path = tmp_path / "report.sql"
    script_path.write_text(SQL)
    assert count_piped_customers(small_cluster, "-f", script_path) == ["shipment_count", "20"]


def test_command_reads_piped_rows_control(small_cluster):
    assert count_piped_customers(small_cluster, "-c", SQL) == ["shipment_count", "20"]
