"""`gc` frees what a failed write has stored in the bundled object store, once its lease has expired (S7)."""

import os
import re
import signal
import subprocess
import threading
import time

from harness.bucket import send_s3_request
from harness.cluster import BINARY_PATH
from harness.cluster_faults import kill_role, start_unused_bucket
from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.tables import load_batch, write_batch
from harness.throttling_proxy import ThrottlingProxy


def list_stored_segments(bucket_config):
    """Returns the keys of the complete objects and of the incomplete multipart uploads."""
    listings = [send_s3_request(bucket_config, "GET", f"/{query}").decode() for query in ("?list-type=2", "?uploads=")]
    return set(re.findall(r"<Key>([^<]*\.parquet)</Key>", "".join(listings)))


def collect_after_killed_load(start_cluster, tmp_path, is_last_request):
    bucket_config = start_unused_bucket(start_cluster)
    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        settings = {"object_store": {**bucket_config, "endpoints": [f"http://127.0.0.1:{proxy.server_port}"]}}
        settings_path = write_json(tmp_path / "settings.json", settings)
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--lease-ttl", 5, "--settings", settings_path)
        load_batch(cluster, 1)
        expected_keys = list_stored_segments(bucket_config)
        proxy.throttle_requests(is_last_request)
        command = [BINARY_PATH, "load", "shipments", write_batch(tmp_path, 2)]
        with subprocess.Popen(command, env=cluster.environment) as load:
            assert proxy.has_throttled.wait(60)
            os.kill(load.pid, signal.SIGKILL)
        kill_role(cluster, "coordinator")
        assert list_stored_segments(bucket_config) > expected_keys
        proxy.throttle_requests(lambda method, path: False)
        cluster.start_processes()
        for _ in range(30):
            time.sleep(1)
            cluster.run_command("gc", "--retention", 0)
            if list_stored_segments(bucket_config) == expected_keys:
                break
        cluster.stop_processes()
        proxy.shutdown()
    assert list_stored_segments(bucket_config) == expected_keys


def test_gc_frees_segment_of_load_killed_before_completion(start_cluster, tmp_path):
    collect_after_killed_load(start_cluster, tmp_path, lambda method, path: method == "POST" and "uploadId=" in path)


def test_gc_frees_segment_of_load_killed_after_completion_control(start_cluster, tmp_path):
    collect_after_killed_load(start_cluster, tmp_path, lambda method, path: method == "GET" and ".parquet" in path)
