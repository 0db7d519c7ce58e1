"""A CSV row that DuckDB returns must not be dropped because a padded value starts with '#' (A1)."""

import pytest

LIMITS = "SET threads = 2; SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'"


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("customers", "SELECT range AS id FROM range(5)")
    return small_cluster


@pytest.mark.parametrize("address", ["  #12 Harbour Road", pytest.param("  No. 12 Harbour Road", id="control")])
@pytest.mark.parametrize("row_format", ["\t{}\t2", "{}\tC\t2"], ids=["after_empty_field", "first_field"])
def test_row_is_kept(warehouse, tmp_path, row_format, address):
    path = tmp_path / "addresses.tsv"
    rows = ["A\tMain Street 1\t1", row_format.format(address), "B\tHigh Street 7\t3"]
    path.write_text("\n".join(["# exported", "unit\taddress\tid", *rows, "# end of export", ""]))
    sql = f"SELECT id FROM '{path}' JOIN wh.customers USING (id) ORDER BY id"
    assert warehouse.connect_oracle().execute(LIMITS).execute(sql).fetchall() == [(1,), (2,), (3,)]
    assert warehouse.connect().execute(LIMITS).execute(sql).fetchall() == [(1,), (2,), (3,)]


def test_value_at_end_of_block_is_kept(small_cluster, tmp_path):
    """The first block of 1 MiB ends directly after a comment character."""
    path = tmp_path / "addresses.tsv"
    address = "  #12 Harbour Road"
    rows = "1\tMain Street 12\n" * 61_680 + "1\tHigh St\n"
    assert len(rows + "22\t  #") == 1 << 20
    path.write_text(f"{rows}22\t{address}\n3\tHigh Street 7\n")
    options = "delim = '\t', comment = '#', header = false, auto_detect = false, columns = {id: 'INT', address: 'TEXT'}"
    sql = f"FROM read_csv('{path}', {options}) WHERE id = 22"
    assert small_cluster.connect_oracle().execute(LIMITS).execute(sql).fetchall() == [(22, address)]
    assert small_cluster.connect().execute(LIMITS).execute(sql).fetchall() == [(22, address)]
