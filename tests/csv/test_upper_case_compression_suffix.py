"""`load` must decompress a file whatever the letter case of its suffix (L1)."""

import pytest

from harness.cluster import connect_plain_duckdb
from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


@pytest.mark.parametrize(("name", "codec"), [("X.CSV.GZ", "gzip"), ("x.csv.Zst", "zstd"), ("why?.csv.gz", "gzip")])
def test_compressed_file(small_cluster, tmp_path, name, codec):
    connect_plain_duckdb().execute(f"COPY (SELECT 7 AS id) TO '{tmp_path}/input' (FORMAT csv, COMPRESSION {codec})")
    path, table_name = (tmp_path / "input").rename(tmp_path / name), generate_table_name()
    small_cluster.run_command("load", table_name, path, "--create")
    assert fetch_rows_in_utc(small_cluster, f"SELECT id FROM wh.{table_name}") == [(7,)]
