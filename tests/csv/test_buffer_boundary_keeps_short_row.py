"""The end of a read buffer of 32,000,000 bytes must neither drop a row nor alter a value (A2, docs/csv-files.md)."""

BUFFER_BYTES = 32_000_000
HEAD = b'id,city,note\n2,"Ulm, ""Dock""",abc\n'
ROW = b"1," + b"x" * 93 + b",abc\n"


def write_plan(path, tail, tail_offset):
    """Writes a file in which `tail` starts at byte tail_offset."""
    content = HEAD + ROW * ((tail_offset - len(HEAD)) // len(ROW) - 1)
    content += b"1,".ljust(tail_offset - len(content) - len(b",abc\n"), b"y") + b",abc\n"
    path.write_bytes(content + tail)


def check_short_row(cluster, path, tail_offset):
    write_plan(path, b"7,Lyon", tail_offset)
    sql = f"FROM read_csv('{path}', delim = ',', null_padding = true) WHERE id = 7"
    assert cluster.connect().execute(sql).fetchall() == [(7, "Lyon", None)]


def check_padded_value(cluster, path, tail_offset):
    write_plan(path, b'7,"Lyon"  ,abc\n8,Porto,abc\n', tail_offset)
    assert cluster.connect().execute(f"FROM '{path}' WHERE id = 7").fetchall() == [(7, "Lyon", "abc")]


def test_short_last_row_across_boundary_is_kept(small_cluster, tmp_path):
    check_short_row(small_cluster, tmp_path / "plan.csv", BUFFER_BYTES - len("7,L"))


def test_space_after_quote_at_boundary_is_removed(small_cluster, tmp_path):
    check_padded_value(small_cluster, tmp_path / "plan.csv", BUFFER_BYTES - len('7,"Lyon" '))


def test_short_last_row_after_boundary_control(small_cluster, tmp_path):
    check_short_row(small_cluster, tmp_path / "plan.csv", BUFFER_BYTES + 50)


def test_space_after_quote_after_boundary_control(small_cluster, tmp_path):
    check_padded_value(small_cluster, tmp_path / "plan.csv", BUFFER_BYTES + 50)
