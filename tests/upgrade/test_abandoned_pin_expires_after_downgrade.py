"""While 0.1.0, which ignores pin timers, can still open the database, etcd ends an abandoned pin within an hour."""

from harness.catalog import list_leases, read_lease
from harness.cluster import wait_until
from harness.stored_databases import run_stored_cluster
from harness.tables import append_rows


def list_granted_ttls(cluster):
    return [read_lease(cluster, lease_id)["granted-ttl"] for lease_id in list_leases(cluster, "node:")]


def test_pin_lease_is_long_only_once_a_downgrade_is_impossible(tmp_path):
    with run_stored_cluster("c996b9a_batches", tmp_path) as cluster:
        wait_until(lambda: list_leases(cluster, "node:"))
        assert max(list_granted_ttls(cluster)) == 3600

        def has_long_lease():
            append_rows(cluster, "numbers", 0, 1)
            return 30 * 86400 in list_granted_ttls(cluster)

        wait_until(has_long_lease)
