"""`cluster up` warns while catalog members of 0.1.0, which listen on TCP ports, still run."""

from harness.cluster import create_cluster
from harness.configuration import ONE_WORKER_OPTIONS
from harness.processes import kill_process_groups
from harness.releases import start_old_cluster
from harness.tables import load_batch, make_expected_batches, read_batches


def test_cluster_up_warns_of_catalog_ports(tmp_path):
    """Needs `make releases RELEASES=ad3ebeb`."""
    cluster = create_cluster(tmp_path)
    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS, commit="ad3ebeb")
        kill_process_groups(
            *cluster.list_pids("coordinator"), *cluster.list_pids("worker"), cluster.list_pids("catalog")[0]
        )
        result = cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory)
        assert "accepts any local user" in result.stderr
        load_batch(cluster, 1)
        cluster.stop_processes()
        cluster.start_processes()
        assert read_batches(cluster) == make_expected_batches(1)
    finally:
        cluster.stop_processes()
