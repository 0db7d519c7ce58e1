"""`cluster status` waits for the reconnection to an object store host that has stalled for a moment."""

import json
import os
import signal
import threading

from harness.cluster import wait_until
from harness.hosts import Deployment


def count_disconnections(data_directory):
    """Garage notices a closed connection at its next message, which is a ping at the latest."""
    return sum(path.read_text().count("ClientConn send_loop") for path in data_directory.rglob("object-store-*.log"))


def test_status_succeeds_after_short_stall_of_peer(tmp_path):
    with Deployment(tmp_path) as deployment:
        front, *stores = deployment.add_hosts(["catalog", "coordinator", "worker"], *[["object_store"]] * 3)
        deployment.start_hosts(front, *stores)
        wait_until(lambda: deployment.get_status_code(stores[0]) == 0)
        processes = json.loads((tmp_path / stores[2] / "cluster.json").read_text())["processes"]
        pid = next(process["pid"] for process in processes if process["role"] == "object_store")
        earlier_count = count_disconnections(tmp_path / stores[0])
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda: count_disconnections(tmp_path / stores[0]) > earlier_count)
            timer = threading.Timer(1, os.kill, (pid, signal.SIGCONT))
            timer.start()
            status_code = deployment.get_status_code(stores[0])
            timer.join()
        finally:
            os.kill(pid, signal.SIGCONT)
        assert status_code == 0
