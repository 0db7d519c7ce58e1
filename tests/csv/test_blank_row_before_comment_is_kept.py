"""A CSV row whose last field is blank before a comment must be returned, and must not alter the next row (C9)."""

import pytest

OPTIONS = "comment = '#', header = true, columns = {'id': 'INTEGER', 'name': 'VARCHAR'}, auto_detect = false"


@pytest.mark.parametrize("repeat_count", [1, 100_000])
@pytest.mark.parametrize(("delimiter", "line_end"), [(",", "\n"), (",", "\r\n"), ("||", "\n")])
def test_blank_field_before_comment(small_cluster, tmp_path, delimiter, line_end, repeat_count):
    rows = '1,"a, #b"\n, #note\n2,   #note, #more\n  #whole line\n3,#note\n4, \n5,c\n'
    text = ("id,name\n" + rows * repeat_count).replace(",", delimiter).replace("\n", line_end)
    (tmp_path / "rows.csv").write_bytes(text.encode())
    sql = f"FROM read_csv('{tmp_path}/rows.csv', delim = '{delimiter}', quote = '\"', {OPTIONS})"
    expected_rows = [(1, f"a{delimiter} #b"), (None, None), (2, None), (3, None), (4, " "), (5, "c")]
    assert small_cluster.connect().execute(sql).fetchall() == expected_rows * repeat_count
