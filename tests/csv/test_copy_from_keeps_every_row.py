"""COPY ... FROM must read every row of a valid CSV file, as read_csv does (A2, docs/csv-files.md)."""

from harness.csv_files import RANGE_BYTES, write_shipments


def check_import(cluster, path, row_offset, statement):
    row_count = write_shipments(path, row_offset)
    if not (cluster.directory / "shipments.parquet").exists():
        cluster.create_table("shipments", "SELECT range AS shipment_id FROM range(500000)")
    connection = cluster.connect()
    connection.execute("SET threads = 4")
    connection.execute("CREATE TABLE plan (consignee VARCHAR, shipment_id BIGINT, city VARCHAR)")
    connection.execute(statement.format(path))
    sql = "SELECT count(*) FROM wh.shipments JOIN plan USING (shipment_id)"
    assert connection.execute(sql).fetchall() == [(row_count,)]


def test_copy_from_keeps_rows_after_range_boundary(small_cluster, tmp_path):
    check_import(small_cluster, tmp_path / "plan.csv", RANGE_BYTES + 1, "COPY plan FROM '{}'")


def test_insert_from_same_file_control(small_cluster, tmp_path):
    check_import(small_cluster, tmp_path / "plan.csv", RANGE_BYTES + 1, "INSERT INTO plan FROM '{}'")


def test_copy_from_with_other_offset_control(small_cluster, tmp_path):
    check_import(small_cluster, tmp_path / "plan.csv", RANGE_BYTES + 2, "COPY plan FROM '{}'")
