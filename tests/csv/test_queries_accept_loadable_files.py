"""A query must read a UTF-16 file as `load` does if `load` needs no option for it."""

import pytest

FILE_TEXTS = {
    "line_break_in_first_row": 'route_id,value\r\n1,"first\r\nsecond"\r\n2,c\r\n',
    "long_number": "route_id,value\r\n1,12345678901234567890123\r\n2,1\r\n",
    "code_like_exponent": "route_id,value\r\n1,12E3\r\n2,1\r\n",
    "nanoseconds": "route_id,value\r\n1,2026-01-01 10:00:00.123456789\r\n2,2026-01-01 10:00:00\r\n",
    "late_fraction": "route_id,value\r\n" + "1,2\r\n" * 110_000 + "2,2.5\r\n",
}


def compare_with_load(cluster, table_name, text):
    path = cluster.directory / f"{table_name}.csv"
    path.write_bytes(text.encode("utf-16"))
    cluster.run_command("load", table_name, path, "--create")
    connection = cluster.connect()
    expected_rows = connection.execute(f"SELECT DISTINCT * FROM wh.{table_name} ORDER BY ALL").fetchall()
    sql = f"SELECT DISTINCT * FROM '{path}' WHERE route_id IN (SELECT route_id FROM wh.{table_name}) ORDER BY ALL"
    assert connection.execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("table_name", FILE_TEXTS)
def test_query_reads_file_as_load_does(small_cluster, table_name):
    compare_with_load(small_cluster, table_name, FILE_TEXTS[table_name])


def test_line_break_in_second_row_control(small_cluster):
    compare_with_load(small_cluster, "control", 'route_id,value\r\n1,c\r\n2,"first\r\nsecond"\r\n')
