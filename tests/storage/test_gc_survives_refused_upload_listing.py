"""`gc` deletes unreferenced objects in a store that does not list incomplete uploads (S7)."""

import json
import threading

from harness.cluster_faults import start_unused_bucket
from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.tables import append_rows
from harness.throttling_proxy import ThrottlingProxy


def test_gc_deletes_objects_although_the_listing_of_uploads_fails(start_cluster, tmp_path):
    bucket_config = start_unused_bucket(start_cluster)
    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        object_store = {**bucket_config, "endpoints": [f"http://127.0.0.1:{proxy.server_port}"]}
        settings = {"object_store": object_store, "maintenance": {"is_disabled": True}}
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", write_json(tmp_path / "settings.json", settings))
        try:
            for status in (400, 403, 404, 405, 500, 501):
                proxy.throttle_requests(lambda method, path: method == "GET" and "uploads" in path, status)
                append_rows(cluster, "numbers", 0, 10)
                cluster.run_command("table", "drop", "numbers")
                assert json.loads(cluster.run_command("gc", "--retention", 0).stdout)["deleted_object_count"] > 0
                assert proxy.has_throttled.is_set()
        finally:
            cluster.stop_processes()
            proxy.shutdown()
