"""A pattern that starts with ** must match the files of the working directory, as ./** does (D2, L1)."""

import json

from harness.tables import generate_table_name


def load_pattern(cluster, directory, monkeypatch, pattern):
    """Loads two files of one row each from the working directory `directory`, and returns the row count."""
    (directory / "archive").mkdir()
    (directory / "today.csv").write_text("shipment_id\n1\n")
    (directory / "archive/yesterday.csv").write_text("shipment_id\n2\n")
    monkeypatch.chdir(directory)
    return json.loads(cluster.run_command("load", generate_table_name(), pattern, "--create").stdout)["row_count"]


def test_leading_recursive_wildcard_matches_working_directory(small_cluster, tmp_path, monkeypatch):
    assert load_pattern(small_cluster, tmp_path, monkeypatch, "**/*.csv") == 2


def test_recursive_wildcard_after_directory_control(small_cluster, tmp_path, monkeypatch):
    assert load_pattern(small_cluster, tmp_path, monkeypatch, "./**/*.csv") == 2


def load_linked_file(cluster, directory, pattern):
    """Loads a regular file and a symbolic link to another file, of one row each, and returns the row count."""
    (directory / "export").mkdir()
    (directory / "export/today.csv").write_text("shipment_id\n1\n")
    (directory / "stored.csv").write_text("shipment_id\n2\n")
    (directory / "export/yesterday.csv").symlink_to(directory / "stored.csv")
    result = cluster.run_command("load", generate_table_name(), directory / pattern, "--create")
    return json.loads(result.stdout)["row_count"]


def test_trailing_recursive_wildcard_matches_symbolic_link(small_cluster, tmp_path):
    assert load_linked_file(small_cluster, tmp_path, "export/**") == 2


def test_symbolic_link_with_file_wildcard_control(small_cluster, tmp_path):
    assert load_linked_file(small_cluster, tmp_path, "export/**/*.csv") == 2


def test_recursive_wildcard_follows_each_linked_directory_once(small_cluster, tmp_path):
    for directory in ("export/day=1", "export/.staging", "stored"):
        (tmp_path / directory).mkdir(parents=True)
    (tmp_path / "export/day=1/rows.csv").write_text("shipment_id\n1\n")
    (tmp_path / "export/.staging/rows.csv").write_text("shipment_id\n1\n")
    (tmp_path / "stored/rows.csv").write_text("shipment_id\n2\n")
    for link, target in {"day=2": "stored", "latest": "export/day=1", "parent": ".", "dangling.txt": "missing"}.items():
        (tmp_path / "export" / link).symlink_to(tmp_path / target)
    result = small_cluster.run_command("load", generate_table_name(), tmp_path / "exp*/**/*.csv", "--create")
    assert json.loads(result.stdout)["row_count"] == 2
