"""While 0.1.0, which ignores pin timers, can still open the database, etcd ends an abandoned pin within an hour."""

from harness.catalog import list_leases, read_lease
from harness.cluster import create_cluster, wait_until
from harness.cluster_faults import kill_role
from harness.commands import run_binary
from harness.configuration import ONE_WORKER_OPTIONS
from harness.old_release import start_old_cluster
from harness.releases import get_old_binary_path
from harness.tables import append_rows


def list_granted_ttls(cluster):
    return [read_lease(cluster, lease_id)["granted-ttl"] for lease_id in list_leases(cluster, "node:")]


def test_pin_lease_is_long_only_once_a_downgrade_is_impossible(tmp_path):
    cluster, old_binary_path = create_cluster(tmp_path), get_old_binary_path("c996b9a")
    (tmp_path / "rows.csv").write_text("n\n1\n")
    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, commit="c996b9a")
        run_binary(old_binary_path, cluster.environment, "load", "numbers", tmp_path / "rows.csv", "--create")
        cluster.stop_processes()
        cluster.start_processes(*ONE_WORKER_OPTIONS)
        wait_until(lambda: list_leases(cluster, "node:"))
        kill_role(cluster, "coordinator")
        cluster.stop_processes()
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, commit="c996b9a")
        assert max(list_granted_ttls(cluster)) == 3600
        cluster.stop_processes()
        cluster.start_processes(*ONE_WORKER_OPTIONS)

        def has_long_lease():
            append_rows(cluster, "numbers", 0, 1)
            return 30 * 86400 in list_granted_ttls(cluster)

        wait_until(has_long_lease)
    finally:
        cluster.stop_processes()
