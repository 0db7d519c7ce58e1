"""`splitplan sql -c` must read every row of a valid CSV file, also without the optional prefix `wh.` (C2, A2)."""

import pytest

from harness.csv_files import RANGE_BYTES, write_shipments


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", "SELECT range AS shipment_id FROM range(500000)")


def check_script(cluster, path, script):
    row_count = write_shipments(path, RANGE_BYTES + 1)
    result = cluster.run_command("sql", "--format", "csv", "-c", "SET threads = 4; " + script.format(path))
    assert result.stdout.split() == ["row_count", str(row_count)]


@pytest.mark.parametrize(
    "script",
    [
        "SELECT count(*) AS row_count FROM '{}'",
        "CREATE TABLE plan AS FROM '{}'; SELECT count(*) AS row_count FROM shipments JOIN plan USING (shipment_id)",
        "CREATE TABLE plan (consignee VARCHAR, shipment_id BIGINT, city VARCHAR); COPY plan FROM '{}'; "
        "SELECT count(*) AS row_count FROM plan",
    ],
    ids=["local_only", "join_without_prefix", "copy"],
)
def test_script_without_prefix_keeps_rows(small_cluster, tmp_path, script):
    check_script(small_cluster, tmp_path / "plan.csv", script)


def test_script_with_prefix_control(small_cluster, tmp_path):
    script = (
        "CREATE TABLE plan AS FROM '{}'; SELECT count(*) AS row_count FROM wh.shipments JOIN plan USING (shipment_id)"
    )
    check_script(small_cluster, tmp_path / "plan.csv", script)
