"""`load --create` must apply a --date-format whose fields are separated by spaces."""

import datetime

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


@pytest.mark.parametrize("separator", [" ", pytest.param("/", id="control")])
@pytest.mark.parametrize("fields", [("%d", "%m", "%Y"), ("%d", "%m", "%y")], ids=["long_year", "short_year"])
def test_column_is_date(small_cluster, tmp_path, fields, separator):
    table_name, path, date_format = generate_table_name(), tmp_path / "days.csv", separator.join(fields)
    days = [datetime.date(2026, 3, 4), datetime.date(2026, 3, 14)]
    path.write_text("id,day\n" + "".join(f"{index},{day:{date_format}}\n" for index, day in enumerate(days)))
    small_cluster.run_command("load", table_name, path, "--create", "--date-format", date_format)
    assert fetch_rows_in_utc(small_cluster, f"SELECT day FROM wh.{table_name} ORDER BY id") == [(day,) for day in days]
