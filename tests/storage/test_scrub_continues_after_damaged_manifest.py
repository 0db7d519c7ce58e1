"""The scrub reports a damaged segment even if another table has a damaged manifest."""

import re

from harness.bucket import send_s3_request
from harness.cluster import wait_until
from harness.cluster_faults import kill_role
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config
from harness.tables import append_rows


def get_segment_key(cluster, table_name):
    return cluster.run_command("files", table_name).stdout.strip().split("/", 3)[3]


def list_keys(cluster):
    return re.findall(r"<Key>(.*?)</Key>", send_s3_request(get_bucket_config(cluster), "GET", "/").decode())


def check_scrub(start_cluster, damages_manifest):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(cluster, "routes", 0, 10)
    (manifest_key,) = [key for key in list_keys(cluster) if key.endswith(".manifest")]
    append_rows(cluster, "shipments", 0, 10)
    segment_key = get_segment_key(cluster, "shipments")
    send_s3_request(get_bucket_config(cluster), "DELETE", f"/{segment_key}")
    if damages_manifest:
        send_s3_request(get_bucket_config(cluster), "DELETE", f"/{manifest_key}")
    kill_role(cluster, "coordinator")  # A new coordinator starts a pass.
    cluster.start_processes()
    log_path = cluster.data_directory / "logs/coordinator-0.log"
    wait_until(lambda: f"object_key={segment_key} is missing" in log_path.read_text(), timeout_seconds=60)


def test_scrub_continues_after_damaged_manifest(start_cluster):
    check_scrub(start_cluster, damages_manifest=True)


def test_scrub_reports_damaged_segment_control(start_cluster):
    check_scrub(start_cluster, damages_manifest=False)
