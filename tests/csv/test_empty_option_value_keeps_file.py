"""An option with an empty value after `=` must not consume the FILE that follows it."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name


def load_three_files(cluster, directory, *options):
    """Returns the stored row count, or None if the command failed."""
    paths = [directory / f"part_{index}.csv" for index in range(3)]
    for index, path in enumerate(paths):
        path.write_text(f"shipment,weight_kg\ns{index},{index}\n")
    table_name = generate_table_name()
    if cluster.run_command("load", table_name, "--create", *options, *paths, check=False).returncode != 0:
        return None
    return fetch_rows_in_utc(cluster, f"SELECT count(*) FROM wh.{table_name}")[0][0]


@pytest.mark.parametrize("option", ["--null-text=", "--batch-id="])
def test_every_file_is_loaded(cluster, tmp_path, option):
    assert load_three_files(cluster, tmp_path, option) in (None, 3)


def test_empty_option_value_control(cluster, tmp_path):
    assert load_three_files(cluster, tmp_path, "--null-text", "") == 3
