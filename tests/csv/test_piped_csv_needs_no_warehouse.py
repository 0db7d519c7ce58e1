"""A local-only script must work without a cluster, also if it reads its CSV input from a pipe."""

import os
import socket
import subprocess

import pytest

from harness.cluster import BINARY_PATH

CSV_TEXT = "route_id,region\n1,North\n"


def count_rows_offline(path, other_source=""):
    with socket.socket() as reserved_socket:  # It is bound but does not listen, so it refuses connections.
        reserved_socket.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{reserved_socket.getsockname()[1]}"
        sql = f"SELECT count(*) AS n FROM read_csv('{path}'){other_source}"
        result = subprocess.run(
            [BINARY_PATH, "sql", "--format", "csv", "-c", sql],
            input=CSV_TEXT,
            env={**os.environ, "SPLITPLAN_ENDPOINT": endpoint, "SPLITPLAN_TOKEN": "unused"},
            text=True,
            capture_output=True,
            timeout=60,
        )
    return result.returncode, result.stdout.split()


def test_piped_csv_works_offline():
    assert count_rows_offline("/dev/stdin") == (0, ["n", "1"])


@pytest.mark.parametrize("other_source", [", shipments", ", duckdb_tables()"])
def test_piped_csv_with_warehouse_reports_outage(other_source):
    assert count_rows_offline("/dev/stdin", other_source) == (os.EX_TEMPFAIL, [])


def test_regular_file_control(tmp_path):
    path = tmp_path / "plan.csv"
    path.write_text(CSV_TEXT)
    assert count_rows_offline(path) == (0, ["n", "1"])
