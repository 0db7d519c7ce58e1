"""An upload that a coordinator has abandoned, and repeated on another store host, must not destroy the object."""

import json
import os
import random
import signal
import subprocess
import time

from harness.cluster import BINARY_PATH
from harness.hosts import Deployment

ROUND_COUNT = 20
LOAD_COUNT = 12


def start_load(deployment, table_name):
    """Garage stores an object of up to 3 KiB inline, which hides the defect."""
    path = deployment.directory / f"{table_name}.csv"
    path.write_text("n\n" + "".join(f"{random.getrandbits(40)}\n" for _ in range(2000)))
    command = [BINARY_PATH, "load", table_name, path, "--create"]
    return subprocess.Popen(command, env=deployment.environment, stdout=subprocess.DEVNULL)


def restart_store_after_pause(directory, round_count, get_delay_seconds):
    with Deployment(directory) as deployment:
        host_names = deployment.add_hosts(["catalog", "coordinator", "worker"], *[["object_store"]] * 3)
        deployment.start_hosts(*host_names)
        front_name = host_names[0]
        config = json.loads((directory / front_name / f"coordinator-{front_name}/config.json").read_text())
        store_name = config["object_store"]["endpoints"][0].removeprefix("https://").split(":")[0]
        for round_index in range(round_count):
            processes = json.loads((directory / store_name / "cluster.json").read_text())["processes"]
            garage_pid = next(process["pid"] for process in processes if process["role"] == "object_store")
            table_names = [f"table_{round_index}_{index}" for index in range(LOAD_COUNT)]
            loads = [start_load(deployment, table_name) for table_name in table_names]
            os.kill(garage_pid, signal.SIGSTOP)
            try:
                assert [load.wait() for load in loads] == [0] * LOAD_COUNT  # The other two hosts store the segments.
            finally:
                os.kill(garage_pid, signal.SIGCONT)
            time.sleep(get_delay_seconds())
            deployment.stop_host(store_name)
            deployment.start_hosts(store_name)
            # The restart makes the paused host the coordinator's first endpoint again.
            deployment.stop_host(front_name)
            deployment.start_hosts(front_name)
            query = " UNION ALL ".join(f"SELECT sum(n) FROM wh.{table_name}" for table_name in table_names)
            result = deployment.run_command("sql", "-c", query, check=False)
            assert result.returncode == 0, f"round_index={round_index}: {result.stderr}"


def test_acknowledged_segments_survive_restart_after_pause(tmp_path):
    restart_store_after_pause(tmp_path, ROUND_COUNT, lambda: random.uniform(0.02, 0.15))


def test_control_restart_after_abandoned_uploads_have_ended(tmp_path):
    restart_store_after_pause(tmp_path, 5, lambda: 3)
