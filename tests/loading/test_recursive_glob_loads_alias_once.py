"""`**` must not load a partition twice through a symbolic link to it, also if the partition is a link (D2, L1)."""

import json

import pytest

from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def load_export(cluster, directory, is_linked):
    """Loads two partitions of one row each, beside the link day=latest -> day=2. Returns the row count."""
    for day, parent in ((1, "export"), (2, "volume" if is_linked else "export")):
        (directory / parent / f"day={day}").mkdir(parents=True)
        (directory / parent / f"day={day}/rows.csv").write_text(f"shipment_id\n{day}\n")
    if is_linked:
        (directory / "export/day=2").symlink_to(directory / "volume/day=2")
    (directory / "export/day=latest").symlink_to("day=2")
    result = cluster.run_command("load", generate_table_name(), directory / "export/**/*.csv", "--create")
    return json.loads(result.stdout)["row_count"]


def test_alias_of_linked_partition_is_loaded_once(small_cluster, tmp_path):
    assert load_export(small_cluster, tmp_path, is_linked=True) == 2


def test_alias_of_directory_control(small_cluster, tmp_path):
    assert load_export(small_cluster, tmp_path, is_linked=False) == 2


def test_trailing_wildcard_ignores_alias_of_file(small_cluster, tmp_path):
    (tmp_path / "export/day=1").mkdir(parents=True)
    (tmp_path / "export/day=1/rows.csv").write_text("shipment_id\n1\n")
    (tmp_path / "export/latest.csv").symlink_to("day=1/rows.csv")
    result = small_cluster.run_command("load", generate_table_name(), tmp_path / "export/**", "--create")
    assert json.loads(result.stdout)["row_count"] == 1
