"""A coordinator that cannot reach the object store must give up the maintenance jobs (S8)."""

import contextlib
import json
import signal
import subprocess
import time

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import get_process
from harness.configuration import TWO_WORKER_OPTIONS, write_settings
from harness.processes import kill_process
from harness.proxy import CountingProxy

LOAD_COUNT = 12
TIMEOUT_SECONDS = 75  # The documented takeover time is about 20 s.


@contextlib.contextmanager
def run_coordinator(cluster, name, store_endpoint=None):
    config = json.loads((cluster.data_directory / name / "config.json").read_text())
    if store_endpoint:
        config["object_store"]["endpoints"] = [f"http://{store_endpoint}"]
    config_path = cluster.directory / f"{name}.json"
    config_path.write_text(json.dumps(config))
    process = subprocess.Popen([BINARY_PATH, "coordinator", "--config", config_path], stderr=subprocess.DEVNULL)
    endpoint = config["coordinator"]["client_address"]
    try:
        wait_until(lambda: cluster.run_command("pins", "--endpoint", endpoint, check=False).returncode == 0)
        yield process, endpoint
    finally:
        process.kill()
        process.wait()


def load_and_wait_for_compaction(cluster, path, table, endpoint):
    for _ in range(LOAD_COUNT):
        cluster.run_command("load", table, path, "--create", "--cluster-by", "id", "--endpoint", endpoint)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    describe = ("table", "describe", table, "--endpoint", endpoint)
    while (run_count := json.loads(cluster.run_command(*describe).stdout)["run_count"]) >= LOAD_COUNT:
        assert time.monotonic() < deadline, f"run_count={run_count} after {TIMEOUT_SECONDS} s"
        time.sleep(1)


def check_takeover(start_cluster, tmp_path, kills_leader):
    settings_path = write_settings(tmp_path, maintenance={"compaction_interval_seconds": 1})
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2, "--settings", settings_path)
    for name in ("coordinator-0", "coordinator-1"):
        kill_process(get_process(cluster, name)["pid"], signal.SIGTERM)
    path = tmp_path / "batch.csv"
    path.write_text("id\n1\n2\n")
    store = json.loads((cluster.data_directory / "coordinator-0" / "config.json").read_text())["object_store"]
    with (
        CountingProxy(store["endpoints"][0].removeprefix("http://")) as proxy,
        run_coordinator(cluster, "coordinator-0", proxy.endpoint) as (leader, leader_endpoint),
    ):
        load_and_wait_for_compaction(cluster, path, "returns", leader_endpoint)  # coordinator-0 has been elected.
        with run_coordinator(cluster, "coordinator-1") as (_, endpoint):
            proxy.is_forwarding.clear()
            if kills_leader:
                leader.kill()
            load_and_wait_for_compaction(cluster, path, "shipments", endpoint)


def test_compaction_continues_while_leader_is_cut_off_from_object_store(start_cluster, tmp_path):
    check_takeover(start_cluster, tmp_path, kills_leader=False)


def test_compaction_continues_after_leader_is_killed_control(start_cluster, tmp_path):
    check_takeover(start_cluster, tmp_path, kills_leader=True)
