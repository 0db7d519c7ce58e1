"""A commit record that was corrupt during a scrub pass does not prevent a later `catalog restore`."""

import shutil
import subprocess

from harness.bucket import send_s3_request
from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process, kill_role
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config, get_config_path
from harness.metrics import fetch_metrics
from harness.tables import append_rows


def test_restore_succeeds_after_scrub_of_corrupt_record(start_cluster):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "numbers", 0, 10)
    append_rows(cluster, "numbers", 10, 20)
    send_s3_request(get_bucket_config(cluster), "PUT", f"/commits/{1:010}/{1:020}.commit", b"x" * 100)
    kill_role(cluster, "coordinator")  # A new coordinator starts a pass.
    cluster.start_processes()
    address = get_process(cluster, "coordinator-0")["metrics_address"]
    wait_until(lambda: fetch_metrics(address).get("splitplan_scrub_passes_total"), timeout_seconds=120)
    kill_role(cluster, "catalog")
    for directory in cluster.data_directory.glob("catalog-?"):
        shutil.rmtree(directory)
    # `cluster up` returns only after the restore.
    with subprocess.Popen([BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory]) as launcher:
        result = cluster.run_command("catalog", "restore", "--config", get_config_path(cluster), check=False)
        launcher.kill()
    assert result.returncode == 0, result.stderr
