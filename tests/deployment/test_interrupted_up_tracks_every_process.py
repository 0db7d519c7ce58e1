"""After Ctrl-C in `cluster up`, a repetition must succeed, and `cluster down` must stop every process (O1, O2, O4)."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil

from harness.cluster import BINARY_PATH, wait_until
from harness.cluster_faults import kill_role
from harness.configuration import ONE_WORKER_OPTIONS

MAX_ATTEMPT_COUNT = 20


def list_process_groups(cluster):
    """Returns the pids of the session leaders whose working directory is the cluster's data directory."""
    pids = set()
    for process in psutil.process_iter():
        with suppress(psutil.Error, ProcessLookupError):
            if process.cwd() == str(cluster.data_directory) and os.getsid(process.pid) == process.pid:
                pids.add(process.pid)
    return pids


def start_and_interrupt(cluster):
    """Sends SIGINT to `cluster up` as soon as it has forked, and waits until the child has started or exited."""
    launcher = subprocess.Popen([BINARY_PATH, "cluster", "up", "--data-dir", cluster.data_directory])
    children_path = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
    while not (child_pids := children_path.read_text().split()) and launcher.poll() is None:
        pass
    launcher.send_signal(signal.SIGINT)
    launcher.wait()

    def is_starting(pid):
        with suppress(psutil.Error):
            return psutil.Process(pid).cwd() != str(cluster.data_directory)
        return False

    wait_until(lambda: not any(is_starting(int(pid)) for pid in child_pids))


def check_restart(cluster, is_interrupted):
    try:
        for _ in range(MAX_ATTEMPT_COUNT if is_interrupted else 1):
            kill_role(cluster, "object_store")
            if is_interrupted:
                start_and_interrupt(cluster)
            cluster.read_state()
            if list_process_groups(cluster) - set(cluster.list_pids()):
                break
            cluster.start_processes()
        up = cluster.run_command("cluster", "up", "--data-dir", cluster.data_directory, check=False)
        cluster.run_command("cluster", "down", "--data-dir", cluster.data_directory)
        assert up.returncode == 0, up.stderr
        assert not list_process_groups(cluster), "a process still runs after `cluster down`"
    finally:
        for pid in list_process_groups(cluster):
            os.killpg(pid, signal.SIGKILL)


def test_interrupted_up(start_cluster):
    check_restart(start_cluster(*ONE_WORKER_OPTIONS), is_interrupted=True)


def test_uninterrupted_up_control(start_cluster):
    check_restart(start_cluster(*ONE_WORKER_OPTIONS), is_interrupted=False)
