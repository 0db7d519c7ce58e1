"""A comma within a quoted field of a file with another delimiter must not require `--delimiter` (L9)."""

import pytest

from harness.tables import generate_table_name

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}


@pytest.mark.parametrize("column_name", ["last, first", pytest.param("driver", id="control")])
@pytest.mark.parametrize("delimiter", [";", "\t"])
def test_quoted_comma_is_text(small_cluster, tmp_path, delimiter, column_name):
    expected_rows = [(1, "Meyer, Anna"), (2, "Koch, Jan")]
    path = tmp_path / "in.csv"
    path.write_text("".join(f'{key}{delimiter}"{name}"\n' for key, name in [("id", column_name), *expected_rows]))
    table_name = generate_table_name()
    small_cluster.run_command("load", table_name, path, "--create", timeout=60)
    with small_cluster.connect_client(**CONFIG) as connection:
        assert connection.execute(f"FROM wh.{table_name} ORDER BY 1").fetchall() == expected_rows
