"""`load --encoding windows-1252` must store a windows-1252 file exactly, and refuse a UTF-8 file (L3, L10)."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse


def check_customer(cluster, path, customer):
    path.write_text(f"id,customer\n1,ACME\n2,{customer}\n", encoding="windows-1252")
    table_name = generate_table_name()
    is_loaded = load_or_refuse(cluster, table_name, path, "--encoding", "windows-1252")
    if is_loaded:
        assert fetch_rows_in_utc(cluster, f"SELECT customer FROM wh.{table_name} WHERE id = 2") == [(customer,)]
    return is_loaded


@pytest.mark.parametrize("customer", ["JOSÉ\u2019S TACOS", "NESTLÉ®", "PIPE Ø½", "CAFÉ\u00a0NORD"])
def test_bytes_that_are_also_valid_utf_8(small_cluster, tmp_path, customer):
    assert check_customer(small_cluster, tmp_path / "batch.csv", customer)


def test_bytes_that_are_invalid_utf_8_control(small_cluster, tmp_path):
    assert check_customer(small_cluster, tmp_path / "batch.csv", "JOSÉ'S TACOS")


@pytest.mark.parametrize("customer", ["Müller", "20 °C", "5 €", "Москва", "x" * (256 * 1024 - 16) + "東京"], ids=len)
def test_evident_utf_8_is_refused(small_cluster, tmp_path, customer):
    path = tmp_path / "batch.csv"
    path.write_text(f"id,customer\n1,{customer}\n")
    options = ["--create", "--encoding", "windows-1252"]
    result = small_cluster.run_command("load", generate_table_name(), path, *options, check=False)
    assert result.returncode == 1
    assert str(path) in result.stderr
    assert "without --encoding" in result.stderr


def test_byte_order_mark_overrides_option(small_cluster, tmp_path):
    path, table_name = tmp_path / "batch.csv", generate_table_name()
    path.write_text("id,customer\n1,Müller\n", encoding="utf-8-sig")
    assert load_or_refuse(small_cluster, table_name, path, "--encoding", "windows-1252")
    assert fetch_rows_in_utc(small_cluster, f"SELECT id, customer FROM wh.{table_name}") == [(1, "Müller")]
