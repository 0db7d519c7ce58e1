"""Concurrent changes of a token's grants leave the token valid."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.cluster_faults import start_unused_bucket
from harness.commands import run_sql
from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.tables import append_rows
from harness.throttling_proxy import ThrottlingProxy


def change_grants(start_cluster, tmp_path, overlaps):
    bucket_config = start_unused_bucket(start_cluster)
    with ThrottlingProxy(bucket_config["endpoints"][0]) as proxy, ThreadPoolExecutor() as executor:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        bucket_config["endpoints"] = [f"http://127.0.0.1:{proxy.server_port}"]
        settings_path = write_json(tmp_path / "settings.json", {"object_store": bucket_config})
        cluster = start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path)
        append_rows(cluster, "shipments", 0, 100)
        record = json.loads(cluster.run_command("token", "create", "alice", "--tables", "shipments").stdout)
        is_delayed, can_continue = threading.Event(), threading.Event()

        def delay_first_listing(method, path):
            if "token_changes" in path and not is_delayed.is_set():
                is_delayed.set()
                can_continue.wait(30)
            return False

        proxy.throttle_requests(delay_first_listing)
        slow_grant = executor.submit(cluster.run_command, "token", "grant", record["token_id"], "routes")
        assert is_delayed.wait(30)
        if not overlaps:
            can_continue.set()
            slow_grant.result()
        for _ in range(2):
            cluster.run_command("token", "grant", record["token_id"], "shipments")
        can_continue.set()
        slow_grant.result()
        result = run_sql(cluster, "SELECT count(*) FROM wh.shipments", record["token"])
        cluster.stop_processes()
        proxy.shutdown()
    assert result.returncode == 0, result.stderr


def test_token_works_after_concurrent_grants(start_cluster, tmp_path):
    change_grants(start_cluster, tmp_path, overlaps=True)


def test_token_works_after_consecutive_grants_control(start_cluster, tmp_path):
    change_grants(start_cluster, tmp_path, overlaps=False)
