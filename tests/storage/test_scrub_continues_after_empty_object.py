"""An object that was truncated to 0 bytes is reported and repaired like one that was truncated to 1 byte."""

import re
import urllib.request

from harness.bucket import send_s3_request
from harness.cluster import wait_until
from harness.cluster_faults import kill_role, start_unused_bucket
from harness.configuration import ONE_WORKER_OPTIONS, get_bucket_config, get_config_path, write_json
from harness.tables import append_rows


def get_segment_key(cluster, table_name):
    return cluster.run_command("files", table_name).stdout.strip().split("/", 3)[3]


def fetch_damaged_count(cluster):
    address = next(item["metrics_address"] for item in cluster.state["processes"] if item["role"] == "coordinator")
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics").read().decode()
    )
    match = re.search(r"^splitplan_damaged_objects (\d+)", text, re.MULTILINE)
    return int(match[1]) if match else 0


def check_scrub(start_cluster, content):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    for table_name in ("truncated", "deleted"):
        append_rows(cluster, table_name, 0, 1000)
    send_s3_request(get_bucket_config(cluster), "PUT", "/" + get_segment_key(cluster, "truncated"), content)
    send_s3_request(get_bucket_config(cluster), "DELETE", "/" + get_segment_key(cluster, "deleted"))
    kill_role(cluster, "coordinator")  # A new coordinator starts a pass.
    cluster.start_processes()
    wait_until(lambda: fetch_damaged_count(cluster) == 2, timeout_seconds=60)


def check_backup_repair(start_cluster, content):
    cluster, bucket_config = start_cluster(*ONE_WORKER_OPTIONS), start_unused_bucket(start_cluster)
    append_rows(cluster, "shipments", 0, 1000)
    location = ("--bucket-config", write_json(cluster.directory / "bucket.json", bucket_config))
    cluster.run_command("backup", "create", *location, "--config", get_config_path(cluster))
    send_s3_request(bucket_config, "PUT", "/" + get_segment_key(cluster, "shipments"), content)
    verification = cluster.run_command("backup", "verify", *location, check=False)
    cluster.run_command("backup", "create", "--verify-all", *location, "--config", get_config_path(cluster))
    cluster.run_command("backup", "verify", *location)
    assert "CORRUPT_OBJECT" in verification.stderr


def test_scrub_counts_object_of_0_bytes(start_cluster):
    check_scrub(start_cluster, b"")


def test_scrub_counts_object_of_1_byte_control(start_cluster):
    check_scrub(start_cluster, b"P")


def test_backup_repairs_object_of_0_bytes(start_cluster):
    check_backup_repair(start_cluster, b"")


def test_backup_repairs_object_of_1_byte_control(start_cluster):
    check_backup_repair(start_cluster, b"P")
