"""F6: a CPU-starved coordinator diverts its clients, also if it was starved earlier."""

import os
import signal
import time

from harness.cluster import wait_until

CLOSE_MESSAGE = "waits far longer for a core"
# Longer than the 3 s after which a coordinator counts as recovered.
RECOVERY_SECONDS = 10


def starve_until_closure(pid, log_path):
    initial_count = log_path.read_text().count(CLOSE_MESSAGE)

    def pause_and_check():
        """With the 50 ms between two calls, the process runs for a tenth of the time."""
        time.sleep(0.04)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.01)
        os.kill(pid, signal.SIGSTOP)
        return log_path.read_text().count(CLOSE_MESSAGE) > initial_count

    try:
        wait_until(pause_and_check)
    finally:
        os.kill(pid, signal.SIGCONT)


def test_second_starvation_diverts_clients(start_cluster):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB", "--coordinators", 2)
    pid, log_path = cluster.get_pid("coordinator-0"), cluster.data_directory / "logs/coordinator-0.log"
    starve_until_closure(pid, log_path)
    time.sleep(RECOVERY_SECONDS)
    starve_until_closure(pid, log_path)
