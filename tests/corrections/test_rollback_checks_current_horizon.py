"""A catalog whose old disks predate a collection does not offer the snapshots that the collection deleted."""

from harness.cluster_faults import copy_catalog_directories
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows


def roll_back_after_collection(cluster, uses_old_disks):
    append_rows(cluster, "shipments", 0, 100)
    append_rows(cluster, "routes", 0, 10)  # Keeps the manifest of snapshot 2 in use.
    append_rows(cluster, "shipments", 100, 200, "--replace-where", "n < 100")
    cluster.stop_processes()
    copy_catalog_directories(cluster.data_directory, cluster.directory / "old_disks")
    cluster.start_processes()
    cluster.run_command("gc", "--retention", 0)
    cluster.stop_processes()
    if uses_old_disks:
        copy_catalog_directories(cluster.directory / "old_disks", cluster.data_directory)
    cluster.start_processes()
    is_rolled_back = cluster.run_command("table", "rollback", "shipments", "--snapshot", 2, check=False).returncode == 0
    assert fetch_shell_rows(cluster, "SELECT sum(n)::BIGINT FROM wh.shipments") == [
        (4950 if is_rolled_back else 14950,)
    ]


def test_table_is_readable_after_rollback_with_old_catalog_disks(start_cluster):
    roll_back_after_collection(start_cluster(*ONE_WORKER_OPTIONS), uses_old_disks=True)


def test_table_is_readable_after_rollback_control(start_cluster):
    roll_back_after_collection(start_cluster(*ONE_WORKER_OPTIONS), uses_old_disks=False)
