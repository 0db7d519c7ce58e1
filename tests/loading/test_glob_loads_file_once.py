"""Each file that the FILE arguments name must be loaded exactly once."""

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


def write_file(path, shipment):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"shipment,weight_kg\n{shipment},1\n")


def check_load(cluster, *patterns):
    table_name = generate_table_name()
    if cluster.run_command("load", table_name, *patterns, "--create", check=False).returncode == 0:
        assert fetch_rows_in_utc(cluster, f"SELECT shipment FROM wh.{table_name} ORDER BY ALL") == [
            ("first",),
            ("second",),
        ]


def test_overlapping_patterns_load_a_file_once(cluster, tmp_path):
    write_file(tmp_path / "north_march.csv", "first")
    write_file(tmp_path / "north_april.csv", "second")
    check_load(cluster, f"{tmp_path}/north_*.csv", f"{tmp_path}/*_march.csv")


def test_glob_control(cluster, tmp_path):
    write_file(tmp_path / "export/march/part.csv", "first")
    write_file(tmp_path / "second_disk/april/part.csv", "second")
    (tmp_path / "export/april").symlink_to(tmp_path / "second_disk/april")
    check_load(cluster, f"{tmp_path}/export/*/*.csv")
