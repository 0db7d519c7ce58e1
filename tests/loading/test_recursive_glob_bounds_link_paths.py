"""`**` must load linked directories that also link to each other (D2, docs/loading.md)."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def check_directories(cluster, directory, directory_count, list_linked_indexes, may_refuse=False):
    """export/latest leads to the last directory. Each directory has one row, and links to others."""
    for index in range(directory_count):
        (directory / f"volume/run_{index}").mkdir(parents=True)
        (directory / f"volume/run_{index}/rows.csv").write_text(f"shipment_id\n{index}\n")
        for other in list_linked_indexes(index):
            (directory / f"volume/run_{index}/to_{other}").symlink_to(f"../run_{other}")
    (directory / "export").mkdir()
    (directory / "export/latest").symlink_to(f"../volume/run_{directory_count - 1}")
    table_name, pattern = generate_table_name(), directory / "export/**/*.csv"
    if cluster.run_command("load", table_name, pattern, "--create", check=not may_refuse, timeout=40).returncode == 0:
        assert fetch_rows_in_utc(cluster, f"SELECT count(*) FROM wh.{table_name}") == [(directory_count,)]


def list_previous_index(index):
    return range(index)[-1:]


def test_each_directory_links_to_all_earlier_ones(small_cluster, tmp_path):
    check_directories(small_cluster, tmp_path, 26, range)


def test_chain_of_60_links(small_cluster, tmp_path):
    check_directories(small_cluster, tmp_path, 60, list_previous_index, may_refuse=True)


def test_chain_of_26_links_control(small_cluster, tmp_path):
    check_directories(small_cluster, tmp_path, 26, list_previous_index)
