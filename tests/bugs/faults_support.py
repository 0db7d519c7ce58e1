"""Helpers for the fault tests."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
from pathlib import Path

from harness.catalog import run_etcdctl_at
from harness.cluster import BINARY_PATH, REPOSITORY_ROOT, wait_until

SMALL_CLUSTER = ("--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB")


def get_process(cluster, name):
    return next(process for process in cluster.state["processes"] if process["name"] == name)


def get_process_state(pid):
    """Returns the state letter of /proc/PID/stat, or "X" for a process that does not exist."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "X"


def kill_process(pid, signal_number=signal.SIGKILL):
    os.kill(pid, signal_number)
    wait_until(lambda: get_process_state(pid) in "XZ")


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def find_member(cluster, is_leader):
    for process in cluster.state["processes"]:
        if process["role"] == "catalog":
            output = run_etcdctl_at(process["address"], "-w", "json", "endpoint", "status")
            for status in (entry["Status"] for entry in json.loads(output or "null") or []):
                if status.get("leader") and (status["leader"] == status["header"]["member_id"]) == is_leader:
                    return process
    return None


def restart_with_environment(cluster, name, **variables):
    """Restarts one process of the cluster with additional environment variables."""
    kill_process(get_process(cluster, name)["pid"], signal.SIGTERM)
    cluster.environment.update(variables)
    cluster.start()
    for variable in variables:
        del cluster.environment[variable]


def start_command(cluster, *arguments):
    command = [BINARY_PATH, *map(str, arguments)]
    return subprocess.Popen(command, env=cluster.environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def write_settings(directory, **settings):
    path = directory / "settings.json"
    path.write_text(json.dumps(settings))
    return path


class Proxy:
    """A loopback TCP proxy that counts the bytes to the client, and closes a connection after each of
    `cut_byte_counts`.
    """

    def __init__(self, endpoint):
        host, port = endpoint.split(":")
        self.target = host, int(port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.downloaded_bytes = 0
        self.cut_byte_counts = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.create_connection(self.target)
                threading.Thread(target=self.copy_bytes, args=(client, server, False), daemon=True).start()
                threading.Thread(target=self.copy_bytes, args=(server, client, True), daemon=True).start()

    def copy_bytes(self, source, destination, is_download):
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                destination.sendall(data)
                if is_download:
                    byte_count += len(data)
                    self.downloaded_bytes += len(data)
                    if self.cut_byte_counts and byte_count >= self.cut_byte_counts[0]:
                        self.cut_byte_counts.pop(0)
                        break
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def restart_with_adjustable_clock(cluster, name):
    """Preloads tests/fault/shim.c into one process. Returns a function that sets its clock's offset in seconds."""
    library_path, control_path = cluster.directory / "shim.so", cluster.directory / "shim.control"
    compiler = next(REPOSITORY_ROOT.glob("build/env/bin/*-gcc"), "cc")
    subprocess.run([compiler, "-O2", "-shared", "-fPIC", "tests/fault/shim.c", "-ldl", "-o", library_path], check=True)
    control_path.write_bytes(bytes(4096))
    restart_with_environment(cluster, name, LD_PRELOAD=str(library_path), FAULT_CONTROL_FILE=str(control_path))

    def set_clock_offset(seconds):
        with control_path.open("r+b") as file:
            file.seek(8)
            file.write(seconds.to_bytes(8, "little", signed=True))

    return set_clock_offset
