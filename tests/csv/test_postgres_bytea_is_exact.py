"""A BLOB in CSV that is not spelled as DuckDB prints it must be refused, as a list or struct is."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name, load_or_refuse


def load_blob(cluster, path, text):
    """Returns the stored bytes, or None if the load was refused."""
    table_name = generate_table_name()
    path.write_text(f"route,label\nnorth,{text}\n")
    if not load_or_refuse(cluster, table_name, path, "--column-type", "label=BLOB"):
        return None
    return fetch_rows_in_utc(cluster, f"SELECT label FROM wh.{table_name}")[0][0]


@pytest.mark.parametrize("content", [b"Hello", b"%PDF-1.7"])
def test_postgres_hex_format_is_exact_or_refused(small_cluster, tmp_path, content):
    assert load_blob(small_cluster, tmp_path / "in.csv", "\\x" + content.hex()) in (None, content)


def test_control_duckdb_spelling(small_cluster, tmp_path):
    assert load_blob(small_cluster, tmp_path / "in.csv", "%PDF\\x00\\xFF") == b"%PDF\x00\xff"


@pytest.mark.parametrize(("text", "content"), [(r"\x48\x69", b"Hi"), (r"\x48", b"H"), (r"\xFF12", b"\xff12")])
def test_unambiguous_escapes_are_loaded(small_cluster, tmp_path, text, content):
    assert load_blob(small_cluster, tmp_path / "in.csv", text) == content
