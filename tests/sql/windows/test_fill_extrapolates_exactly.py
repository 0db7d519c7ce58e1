"""`fill` extrapolates evenly spaced, increasing timestamps exactly, as DuckDB 1.4.3 does (A1)."""

import pytest

TIMESTAMP = "TIMESTAMP '2024-01-01 10:11:12.345678' + to_minutes(id)"
VALUES = {
    "timestamp": TIMESTAMP,
    "timestamp_ns": f"({TIMESTAMP})::TIMESTAMP_NS",
    "bigint": "1700000000000000000 + id * 1001",
    "negative_bigint": "-1700000000000000000 + id * 7",
    "constant": "1700000000000000001 + id * 0",
}


@pytest.fixture(scope="module")
def readings_cluster(small_cluster):
    small_cluster.create_table("readings", "SELECT i AS id FROM range(1500) t(i)")
    return small_cluster


def check_fill(cluster, value, known_condition):
    sql = f"""SELECT count(*) FILTER (filled_value <> expected_value) FROM (
                  SELECT {value} AS expected_value,
                         fill(if({known_condition}, expected_value, NULL)) OVER (ORDER BY id) AS filled_value
                  FROM wh.readings)"""
    oracle = cluster.connect_oracle().execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    assert oracle.execute(sql).fetchall() == [(0,)]
    assert cluster.connect().execute(sql).fetchall() == [(0,)]


@pytest.mark.parametrize("value_name", VALUES)
def test_extrapolation_is_exact(readings_cluster, value_name):
    check_fill(readings_cluster, VALUES[value_name], "id < 100")


@pytest.mark.parametrize("value_name", VALUES)
def test_short_extrapolation_control(readings_cluster, value_name):
    check_fill(readings_cluster, VALUES[value_name], "id < 1497")


@pytest.mark.parametrize("known_condition", ["id < 100", "id > 1400", "id IN (700, 701)"])
@pytest.mark.parametrize("step", [1001, -1001, -1])
def test_both_directions_are_exact(readings_cluster, known_condition, step):
    sql = f"""SELECT 1700000000000000000 + id * {step} AS expected_value,
                     fill(if({known_condition}, expected_value, NULL)) OVER (ORDER BY id) FROM wh.readings"""
    rows = readings_cluster.connect().execute(sql).fetchall()
    assert {expected_value - filled_value for expected_value, filled_value in rows} == {0}
