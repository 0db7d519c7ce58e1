"""While 0.1.0, which ignores pin timers, can still open the database, etcd ends an abandoned pin within an hour."""

from bugs.clusters import Cluster
from bugs.old_disks_support import run_binary, start_old_cluster
from bugs.operator_support import SMALL_CLUSTER, append_rows, kill_role
from harness.catalog import list_leases, read_lease
from harness.cluster import wait_until
from harness.releases import get_old_binary_path


def list_granted_ttls(cluster):
    return [read_lease(cluster, lease_id)["granted-ttl"] for lease_id in list_leases(cluster, "node:")]


def test_pin_lease_is_long_only_once_a_downgrade_is_impossible(tmp_path):
    cluster, old_binary_path = Cluster(tmp_path), get_old_binary_path("c996b9a")
    (tmp_path / "rows.csv").write_text("n\n1\n")
    try:
        start_old_cluster(cluster, *SMALL_CLUSTER, commit="c996b9a")
        run_binary(old_binary_path, cluster.environment, "load", "numbers", tmp_path / "rows.csv", "--create")
        cluster.stop()
        cluster.start(*SMALL_CLUSTER)
        wait_until(lambda: list_leases(cluster, "node:"))
        kill_role(cluster, "coordinator")
        cluster.stop()
        start_old_cluster(cluster, *SMALL_CLUSTER, commit="c996b9a")
        assert max(list_granted_ttls(cluster)) == 3600
        cluster.stop()
        cluster.start(*SMALL_CLUSTER)

        def has_long_lease():
            append_rows(cluster, "numbers", 0, 1)
            return 30 * 86400 in list_granted_ttls(cluster)

        wait_until(has_long_lease)
    finally:
        cluster.stop()
