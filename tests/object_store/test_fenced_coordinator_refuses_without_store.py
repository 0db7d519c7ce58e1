"""After `catalog restore`, a coordinator of the previous catalog gives no answer that lacks an acknowledged commit."""

import json
import time

from harness.cluster import create_cluster
from harness.cluster_faults import restore_catalog
from harness.configuration import ONE_WORKER_OPTIONS, write_json
from harness.fault_proxies import TcpProxy
from harness.processes import kill_process_groups
from harness.tables import is_retryable_error, load_batch, make_expected_batches, read_batches


def write_settings(path, bucket_config, **changes):
    return write_json(path, {"object_store": {**bucket_config, **changes}})


def check_previous_coordinator(start_cluster, directory, disconnects_object_store):
    store = start_cluster(*ONE_WORKER_OPTIONS)
    kill_process_groups(*store.list_pids("coordinator"), *store.list_pids("worker"), *store.list_pids("catalog"))
    bucket_config = json.loads((store.data_directory / "coordinator-0/config.json").read_text())["object_store"]
    proxy = TcpProxy(bucket_config["endpoints"][0].removeprefix("http://"))
    settings_path = write_settings(directory / "previous.json", bucket_config, endpoints=[f"http://{proxy.address}"])
    previous_cluster, restored_cluster = (
        start_cluster(*ONE_WORKER_OPTIONS, "--settings", settings_path),
        create_cluster(directory),
    )
    try:
        load_batch(previous_cluster, 1)
        assert read_batches(previous_cluster) == make_expected_batches(1)
        if disconnects_object_store:
            proxy.close()
        restore_catalog(restored_cluster, write_settings(directory / "restored.json", bucket_config))
        load_batch(restored_cluster, 2)
        assert read_batches(restored_cluster) == make_expected_batches(1, 2)
        answers = []
        for delay_seconds in (5, 35):
            time.sleep(delay_seconds)
            answers.append(read_batches(previous_cluster))
        assert all(map(is_retryable_error, answers)), answers
    finally:
        restored_cluster.stop_processes()
        proxy.close()


def test_previous_coordinator_without_object_store_refuses_queries(start_cluster, tmp_path):
    check_previous_coordinator(start_cluster, tmp_path, disconnects_object_store=True)


def test_previous_coordinator_with_object_store_refuses_queries_control(start_cluster, tmp_path):
    check_previous_coordinator(start_cluster, tmp_path, disconnects_object_store=False)
