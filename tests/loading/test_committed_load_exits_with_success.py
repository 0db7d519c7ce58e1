"""A load that has committed must not look like a refused one when its output cannot be written (D2, D3, L2)."""

import subprocess

import pytest

from harness.cluster import BINARY_PATH
from harness.queries import fetch_rows_in_utc
from harness.tables import create_empty_table

pytestmark = pytest.mark.shares_cluster


def check_load(cluster, directory, output_path):
    table_name, path = create_empty_table(cluster, {"id": "BIGINT"}), directory / "rows.csv"
    path.write_text("id\n1\n")
    with open(output_path, "w") as output:
        command = [BINARY_PATH, "load", table_name, path]
        result = subprocess.run(command, env=cluster.environment, text=True, stdout=output, stderr=subprocess.PIPE)
    rows = fetch_rows_in_utc(cluster, f"FROM wh.{table_name}")
    assert result.returncode == 0 or not rows or "--batch-id" in result.stderr, (result.returncode, result.stderr)


def test_output_on_full_disk(small_cluster, tmp_path):
    check_load(small_cluster, tmp_path, "/dev/full")


def test_writable_output_control(small_cluster, tmp_path):
    check_load(small_cluster, tmp_path, tmp_path / "load.log")
