"""`load` must keep a CSV column name that ends with a non-ASCII character (L1, L9)."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


def check_column_name(cluster, path, column_name):
    path.write_text(f"id,{column_name}\n1,x\n", encoding="utf-8")
    table_name = generate_table_name()
    cluster.run_command("load", table_name, path, "--create")
    assert fetch_rows_in_utc(cluster, f"SELECT column_name FROM (DESCRIBE wh.{table_name})") == [
        ("id",),
        (column_name,),
    ]


@pytest.mark.parametrize("column_name", ["città", "quantité", "volume m³", "Маршрут", "名前"])
def test_name_ends_with_non_ascii(small_cluster, tmp_path, column_name):
    check_column_name(small_cluster, tmp_path / "batch.csv", column_name)


def test_name_ends_with_ascii_control(small_cluster, tmp_path):
    check_column_name(small_cluster, tmp_path / "batch.csv", "Größe")
