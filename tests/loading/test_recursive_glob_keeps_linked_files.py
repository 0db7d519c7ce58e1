"""`load` with `**` must load every distinct input that symbolic links lead to (D2, docs/loading.md)."""

from harness.tables import generate_table_name


def load_rows(cluster, pattern):
    table_name = generate_table_name()
    cluster.run_command("load", table_name, pattern, "--create")
    return cluster.connect().execute(f"FROM wh.{table_name} ORDER BY ALL").fetchall()


def load_archive(cluster, directory, has_current_link):
    """Loads three files of one row each through history -> volume, beside current -> volume/part_3."""
    for number in (1, 2, 3):
        (directory / f"volume/part_{number}").mkdir(parents=True)
        (directory / f"volume/part_{number}/rows.csv").write_text(f"shipment_id\n{number}\n")
    (directory / "export").mkdir()
    (directory / "export/history").symlink_to(directory / "volume")
    if has_current_link:
        (directory / "export/current").symlink_to(directory / "volume/part_3")
    return load_rows(cluster, directory / "export/**/*.csv")


def test_link_to_parent_of_linked_directory(small_cluster, tmp_path):
    assert load_archive(small_cluster, tmp_path, has_current_link=True) == [(1,), (2,), (3,)]


def test_single_link_control(small_cluster, tmp_path):
    assert load_archive(small_cluster, tmp_path, has_current_link=False) == [(1,), (2,), (3,)]


def load_equal_partitions(cluster, directory, pattern):
    """Two Hive partitions have equal content, which a content-addressed store keeps as links to one file."""
    (directory / "blob").write_text("stock\n7\n")
    for day in (1, 2):
        (directory / f"export/day={day}").mkdir(parents=True)
        (directory / f"export/day={day}/rows.csv").symlink_to(directory / "blob")
    return load_rows(cluster, directory / pattern)


def test_partitions_that_link_to_one_file(small_cluster, tmp_path):
    assert load_equal_partitions(small_cluster, tmp_path, "export/**/*.csv") == [(7, 1), (7, 2)]


def test_partitions_without_recursive_wildcard_control(small_cluster, tmp_path):
    assert load_equal_partitions(small_cluster, tmp_path, "export/*/*.csv") == [(7, 1), (7, 2)]
