"""Parquet columns or struct fields whose names differ only in case keep their values, or the load is refused."""

import polars
import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


@pytest.mark.parametrize("is_nested", [False, True], ids=["columns", "struct"])
@pytest.mark.parametrize("upper_name", ["T", pytest.param("tare", id="control")])
def test_values_stay_with_their_names(small_cluster, tmp_path, upper_name, is_nested):
    table_name = generate_table_name()
    for index, row in enumerate([{"t": 1, upper_name: 1000}, {upper_name: 2000, "t": 2}]):
        polars.DataFrame([{"reading": row} if is_nested else row]).write_parquet(tmp_path / f"{index}.parquet")
    result = small_cluster.run_command("load", table_name, tmp_path / "*.parquet", "--create", check=False)
    if result.returncode != 0 and upper_name == "T":
        assert "INVALID_INPUT" in result.stderr or "UNSUPPORTED" in result.stderr, result.stderr
        return
    value = "reading.t" if is_nested else "t"
    assert fetch_rows_in_utc(small_cluster, f"SELECT {value} FROM wh.{table_name} ORDER BY 1") == [(1,), (2,)]
