"""A query must stream a CSV file with wide rows within memory_limit, as DuckDB and c996b9a do (C9)."""

NARROW_ROW_COUNT = 25_000  # Beyond the sniffer's sample.


def count_rows(cluster, path, wide_row_count, row_bytes):
    with path.open("w") as file:
        file.write("id,geometry\n" + '1,"a, b"\n' * NARROW_ROW_COUNT)
        for _ in range(wide_row_count):
            file.write('1,"' + "1 2, " * (row_bytes // 5) + '"\n')
    connection = cluster.connect()
    connection.execute("SET threads = 2; SET memory_limit = '200MB'")
    try:
        return connection.execute(f"SELECT sum(id) FROM '{path}'").fetchone()[0] - NARROW_ROW_COUNT
    finally:
        path.unlink()


def test_wide_rows_are_streamed(small_cluster, tmp_path):
    assert count_rows(small_cluster, tmp_path / "routes.csv", 1_500, 200_000) == 1_500


def test_narrow_rows_of_same_total_size_control(small_cluster, tmp_path):
    assert count_rows(small_cluster, tmp_path / "routes.csv", 300_000, 1_000) == 300_000
