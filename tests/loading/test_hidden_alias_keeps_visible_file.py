"""A hidden name of a file must not remove its visible name from the matches of `**` (D2, docs/loading.md)."""

import pytest

from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def load_ids(cluster, pattern):
    table_name = generate_table_name()
    cluster.run_command("load", table_name, pattern, "--create")
    return [row[0] for row in cluster.connect().execute(f"FROM wh.{table_name} ORDER BY ALL").fetchall()]


def write_files(directory, *names):
    for number, name in enumerate(names, 1):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"shipment_id\n{number}\n")


def load_with_link(cluster, directory, link_name, pattern):
    write_files(directory, "day_1.csv", "day_2.csv")
    (directory / link_name).symlink_to("day_2.csv")
    return load_ids(cluster, directory / pattern)


def test_hidden_link_to_regular_file(small_cluster, tmp_path):
    assert load_with_link(small_cluster, tmp_path, ".latest.csv", "**/*.csv") == [1, 2]


def test_visible_link_to_hidden_file(small_cluster, tmp_path):
    write_files(tmp_path, "day_1.csv", ".day_2.v7.csv")
    (tmp_path / "day_2.csv").symlink_to(".day_2.v7.csv")
    assert load_ids(small_cluster, tmp_path / "**/*.csv") == [1, 2]


def test_visible_link_into_hidden_directory(small_cluster, tmp_path):
    write_files(tmp_path, "north/day_1.csv", ".store/5f3a.csv")
    (tmp_path / "north/day_2.csv").symlink_to("../.store/5f3a.csv")
    assert load_ids(small_cluster, tmp_path / "*/**/*.csv") == [1, 2]


def test_visible_link_control(small_cluster, tmp_path):
    assert load_with_link(small_cluster, tmp_path, "latest.csv", "**/*.csv") == [1, 2]


def test_without_recursive_wildcard_control(small_cluster, tmp_path):
    assert load_with_link(small_cluster, tmp_path, ".latest.csv", "*.csv") == [1, 2]
