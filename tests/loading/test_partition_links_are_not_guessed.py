"""`load` must neither drop nor repeat the rows of a linked partition directory without an error (D2, L8)."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def load_partitions(cluster, directory, target, links, patterns):
    """Returns the loaded values of the column `part`, or None if the load was refused."""
    (directory / target).mkdir()
    (directory / target / "rows.csv").write_text("id\n1\n")
    for link, link_target in links.items():
        (directory / link).symlink_to(link_target)
    table_name = generate_table_name()
    paths = [directory / pattern for pattern in patterns]
    result = cluster.run_command("load", table_name, *paths, "--create", check=False)
    if result.returncode != 0:
        assert "INVALID_" in result.stderr, result.stderr
        return None
    return [row[0] for row in fetch_rows_in_utc(cluster, f"SELECT part::VARCHAR FROM wh.{table_name} ORDER BY 1")]


def load_named_files(cluster, directory, link):
    return load_partitions(
        cluster, directory, "part=EU1", {link: "part=EU1"}, ["part=EU1/rows.csv", f"{link}/rows.csv"]
    )


def test_named_file_in_link_without_digit(small_cluster, tmp_path):
    assert load_named_files(small_cluster, tmp_path, "part=UK") in (None, ["EU1", "UK"])


def test_named_file_in_link_with_digit_control(small_cluster, tmp_path):
    assert load_named_files(small_cluster, tmp_path, "part=UK1") in (None, ["EU1", "UK1"])


def test_alias_of_alias(small_cluster, tmp_path):
    links = {"part=latest": "part=2", "part=current": "part=latest"}
    assert load_partitions(small_cluster, tmp_path, "part=2", links, ["**/*.csv"]) in (None, ["2"])


def test_alias_of_value_without_digit(small_cluster, tmp_path):
    links = {"part=latest": "part=march"}
    assert load_partitions(small_cluster, tmp_path, "part=march", links, ["**/*.csv"]) in (None, ["march"])


def test_single_alias_control(small_cluster, tmp_path):
    assert load_partitions(small_cluster, tmp_path, "part=2", {"part=latest": "part=2"}, ["**/*.csv"]) in (None, ["2"])


def test_ambiguous_link_is_loaded_separately(small_cluster, tmp_path):
    assert load_partitions(small_cluster, tmp_path, "part=EU", {"part=UK": "part=EU"}, ["part=UK/*.csv"]) == ["UK"]
