"""`gc` deletes unreferenced objects in a store that answers every request, but after more than 5 s (S7)."""

import threading
import time

import pytest

from harness.bucket import Bucket
from harness.cluster_faults import start_unused_bucket
from harness.configuration import ONE_WORKER_OPTIONS, write_settings
from harness.tables import append_rows
from harness.throttling_proxy import ThrottlingProxy


@pytest.mark.parametrize("latency_seconds", [5.3, pytest.param(1, id="control")])
def test_collection_deletes_objects_in_slow_store(start_cluster, tmp_path, latency_seconds):
    bucket_config = start_unused_bucket(start_cluster)

    def delay_request(method, path):
        # Delaying every request has the same effect, but takes minutes.
        if "database_id/" in path or method == "POST":
            time.sleep(latency_seconds)
        return False

    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        object_store = {**bucket_config, "endpoints": [f"http://127.0.0.1:{proxy.server_port}"]}
        settings_path = write_settings(tmp_path, maintenance={"is_disabled": True}, object_store=object_store)
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
        try:
            append_rows(cluster, "numbers", 0, 10)
            cluster.run_command("table", "drop", "numbers")
            proxy.throttle_requests(delay_request)
            cluster.run_command("gc", "--retention", 0)
            assert Bucket(cluster).list_keys(".parquet") == []
        finally:
            cluster.stop_processes()
            proxy.shutdown()
