"""A linked file is loaded once for each distinct set of NAME=VALUE directories (D2, docs/loading.md)."""

import pytest

from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def load_rows(cluster, pattern, *options):
    table_name = generate_table_name()
    cluster.run_command("load", table_name, pattern, "--create", *options)
    return cluster.connect().execute(f"FROM wh.{table_name} ORDER BY ALL").fetchall()


def write_file(path, text="stock\n7\n"):
    path.parent.mkdir(parents=True)
    path.write_text(text)


def load_linked_day(cluster, directory, pattern):
    """The stock of day 2 is unchanged, so its directory is a link to that of day 1."""
    write_file(directory / "day=1/rows.csv")
    (directory / "day=2").symlink_to("day=1")
    return load_rows(cluster, directory / pattern)


def test_partition_that_links_to_sibling(small_cluster, tmp_path):
    assert load_linked_day(small_cluster, tmp_path, "**/*.csv") == [(7, 1), (7, 2)]


def test_partition_that_links_to_sibling_control(small_cluster, tmp_path):
    assert load_linked_day(small_cluster, tmp_path, "*/*.csv") == [(7, 1), (7, 2)]


def load_two_orders(cluster, directory, pattern):
    write_file(directory / "day=1/site=2/rows.csv")
    (directory / "site=2/day=1").mkdir(parents=True)
    (directory / "site=2/day=1/rows.csv").symlink_to(directory / "day=1/site=2/rows.csv")
    return load_rows(cluster, directory / pattern)


def test_one_set_in_two_orders(small_cluster, tmp_path):
    assert load_two_orders(small_cluster, tmp_path, "*/*/*.csv") == [(7, 1, 2)]


def test_one_set_in_two_orders_control(small_cluster, tmp_path):
    assert load_two_orders(small_cluster, tmp_path, "**/*.csv") == [(7, 1, 2)]


def load_with_latest_link(cluster, directory, pattern):
    """The file has the column day itself, so its directory adds no column."""
    write_file(directory / "day=1/rows.csv", "stock,day\n7,1\n")
    (directory / "latest").symlink_to("day=1")
    return load_rows(cluster, directory / pattern)


def test_latest_link_to_partition(small_cluster, tmp_path):
    assert load_with_latest_link(small_cluster, tmp_path, "*/*.csv") == [(7, 1)]


def test_latest_link_to_partition_control(small_cluster, tmp_path):
    assert load_with_latest_link(small_cluster, tmp_path, "**/*.csv") == [(7, 1)]
