"""`load` must not acknowledge a pattern of which it could not read every match (D2, L3)."""

import os
import subprocess

import pytest

from harness.cluster import BINARY_PATH
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


# Without these capabilities, file modes apply to root too.
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
PATTERNS = ["*/*.csv", "**/*.csv"]


@pytest.fixture
def export_directory(tmp_path):
    for day in (1, 2):
        (tmp_path / f"export/day={day}").mkdir(parents=True)
        (tmp_path / f"export/day={day}/rows.csv").write_text(f"shipment_id\n{day}\n")
    yield tmp_path / "export"
    (tmp_path / "export/day=2").chmod(0o700)


def check_all_or_nothing(cluster, pattern, must_succeed=False):
    table_name = generate_table_name()
    command = [*UNPRIVILEGED_PREFIX, BINARY_PATH, "load", table_name, pattern, "--create"]
    result = subprocess.run(command, env=cluster.environment, text=True, capture_output=True, timeout=120)
    if result.returncode == 0 or must_succeed:
        assert cluster.connect().execute(f"FROM wh.{table_name} ORDER BY ALL").fetchall() == [(1, 1), (2, 2)]


@pytest.mark.parametrize("pattern", PATTERNS)
def test_link_to_missing_file(small_cluster, export_directory, tmp_path, pattern):
    (export_directory / "day=2/rows.csv").unlink()
    (export_directory / "day=2/rows.csv").symlink_to(tmp_path / "unmounted/rows.csv")
    check_all_or_nothing(small_cluster, export_directory / pattern)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_directory_without_permission(small_cluster, export_directory, pattern):
    (export_directory / "day=2").chmod(0)
    check_all_or_nothing(small_cluster, export_directory / pattern)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_readable_files_control(small_cluster, export_directory, pattern):
    check_all_or_nothing(small_cluster, export_directory / pattern, must_succeed=True)


def test_file_without_permission_control(small_cluster, export_directory):
    (export_directory / "day=2/rows.csv").chmod(0)
    check_all_or_nothing(small_cluster, export_directory / "**/*.csv")


@pytest.mark.parametrize("pattern", PATTERNS)
def test_link_to_missing_directory_is_refused(small_cluster, export_directory, tmp_path, pattern):
    (export_directory / "april").symlink_to(tmp_path / "unmounted/april")
    result = small_cluster.run_command(
        "load", generate_table_name(), export_directory / pattern, "--create", check=False
    )
    assert result.returncode == 1
    assert "april', which does not exist" in result.stderr
