"""A load with many segments must commit while a writer appends through another coordinator (D6, B8)."""

import contextlib
import json
import signal
import subprocess
import threading
import time

from harness.cluster import BINARY_PATH, connect_plain_duckdb, wait_until
from harness.cluster_faults import get_process
from harness.commands import start_command
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import kill_process
from harness.throttling_proxy import ThrottlingProxy

# The product is that of 10,000 partitions, the documented limit, and a latency of 20 ms.
PARTITION_COUNT = 500
HEAD_LATENCY_SECONDS = 0.4
COMMIT_INTERVAL_SECONDS = 10
TIMEOUT_SECONDS = 100  # One attempt takes 13 s.


@contextlib.contextmanager
def run_coordinator_with_store_latency(cluster, name):
    """Yields the coordinator's endpoint, and the paths of its HeadObject requests for segments."""
    kill_process(get_process(cluster, name)["pid"], signal.SIGTERM)
    config = json.loads((cluster.data_directory / name / "config.json").read_text())
    proxy = ThrottlingProxy(config["object_store"]["endpoints"][0])
    checked_paths = []

    def delay_segment_check(method, path):
        if method == "HEAD" and path.endswith(".parquet"):
            checked_paths.append(path)
            time.sleep(HEAD_LATENCY_SECONDS)
        return False

    proxy.throttle_requests(delay_segment_check)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    config["object_store"]["endpoints"] = [f"http://127.0.0.1:{proxy.server_port}"]
    config_path = cluster.directory / "config.json"
    config_path.write_text(json.dumps(config))
    process = subprocess.Popen([BINARY_PATH, "coordinator", "--config", config_path])
    endpoint = config["coordinator"]["client_address"]
    try:
        wait_until(lambda: cluster.run_command("pins", "--endpoint", endpoint, check=False).returncode == 0)
        yield endpoint, checked_paths
    finally:
        process.kill()
        process.wait()
        proxy.shutdown()


def check_large_load(start_cluster, tmp_path, shares_coordinator):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2)
    batch_path = cluster.create_table("shipments", "SELECT 1 AS id")
    path = tmp_path / "archive.parquet"
    connect_plain_duckdb().execute(f"COPY (SELECT i AS day FROM range({PARTITION_COUNT}) t(i)) TO '{path}'")
    with run_coordinator_with_store_latency(cluster, "coordinator-0") as (endpoint, checked_paths):
        writer_endpoint = endpoint if shares_coordinator else cluster.endpoint.split(",")[1]
        load = start_command(
            cluster, "load", "archive", path, "--create", "--partition-by", "day", "--endpoint", endpoint
        )
        try:
            wait_until(lambda: checked_paths, 300)  # The segments are stored, and the commit has begun.
            start_time = time.monotonic()
            for batch_index in range(TIMEOUT_SECONDS // COMMIT_INTERVAL_SECONDS):
                cluster.run_command("load", "shipments", batch_path, "--endpoint", writer_endpoint)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    load.wait(max(0, start_time + (batch_index + 1) * COMMIT_INTERVAL_SECONDS - time.monotonic()))
                    break
            assert load.poll() == 0, f"no commit after attempt_count={len(checked_paths) // PARTITION_COUNT}"
        finally:
            load.kill()
            print(load.communicate())


def test_large_load_commits_beside_writer_on_another_coordinator(start_cluster, tmp_path):
    check_large_load(start_cluster, tmp_path, shares_coordinator=False)


def test_large_load_commits_beside_writer_on_same_coordinator_control(start_cluster, tmp_path):
    check_large_load(start_cluster, tmp_path, shares_coordinator=True)
