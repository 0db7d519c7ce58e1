"""A column type that `table add-column` accepts can be read after a load."""

import pytest

from harness.cluster_faults import kill_role
from harness.configuration import ONE_WORKER_OPTIONS


def check_list_depth(start_cluster, depth):
    """Returns False if the column or the load is refused."""
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    path = cluster.create_table("shipments", "SELECT range AS id FROM range(10)")
    for arguments in (
        ("table", "add-column", "shipments", "nested", "INTEGER" + "[]" * depth),
        ("load", "shipments", path, "--allow-missing-columns"),
    ):
        if cluster.run_command(*arguments, check=False).returncode != 0:
            return False
    try:
        result = cluster.run_command("sql", "--format", "csv", "-c", "FROM wh.shipments", timeout=30)
    finally:
        kill_role(cluster, "worker")  # Ends a decoding that is still running.
    assert len(result.stdout.splitlines()) == 21
    return True


@pytest.mark.parametrize("depth", [40, 128])
def test_deep_list_is_refused_or_readable(start_cluster, depth):
    check_list_depth(start_cluster, depth)


def test_list_of_depth_10_is_readable_control(start_cluster):
    assert check_list_depth(start_cluster, 10)
