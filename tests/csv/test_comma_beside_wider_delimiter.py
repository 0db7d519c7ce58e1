"""A file that a comma and another delimiter split evenly must be split at the comma or refused (L3, L9)."""

import pytest

from harness.tables import generate_table_name, load_or_refuse

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}


@pytest.mark.parametrize("separator", ["|", ";", pytest.param("/", id="control")])
def test_comma_file_is_exact_or_refused(small_cluster, tmp_path, separator):
    expected_rows = [("north", separator.join(["HAM", "BRE", "RTM"])), ("south", separator.join(["GOA", "MRS", "VLC"]))]
    lines = [("route", separator.join(["origin", "via", "destination"])), *expected_rows]
    path = tmp_path / "in.csv"
    path.write_text("".join(",".join(line) + "\n" for line in lines))
    table_name = generate_table_name()
    if load_or_refuse(small_cluster, table_name, path):
        with small_cluster.connect_client(**CONFIG) as connection:
            assert connection.execute(f"FROM wh.{table_name} ORDER BY 1").fetchall() == expected_rows
