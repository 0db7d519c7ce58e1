"""Observes and signals processes through /proc."""

import contextlib
import os
import re
import signal
import threading
import time
from pathlib import Path

from harness.cluster import wait_until

MIB = 1 << 20


def read_stat_fields(pid):
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()


def is_running(pid):
    try:
        return read_stat_fields(pid)[0] not in "ZX"
    except OSError:
        return False


def get_resident_bytes(pid):
    """Returns 0 for a process that has exited."""
    try:
        return int(read_stat_fields(pid)[21]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def get_cpu_seconds(pid):
    fields = read_stat_fields(pid)
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_cpu_seconds(pids, duration_seconds):
    """Returns the CPU time that the processes use together in the next duration_seconds."""
    initial_seconds = sum(map(get_cpu_seconds, pids))
    time.sleep(duration_seconds)
    return sum(map(get_cpu_seconds, pids)) - initial_seconds


def kill_processes(pids):
    for pid in pids:
        if is_running(pid):
            os.kill(pid, signal.SIGKILL)


@contextlib.contextmanager
def monitor_resident_memory(pids, kill_bytes):
    """Yields a dict from pid to peak resident bytes. Kills a process above kill_bytes, as a cgroup limit would."""
    peak_bytes = dict.fromkeys(pids, 0)
    stop_event = threading.Event()

    def sample_processes():
        while not stop_event.wait(0.01):
            for pid in pids:
                resident_bytes = get_resident_bytes(pid)
                peak_bytes[pid] = max(peak_bytes[pid], resident_bytes)
                if resident_bytes > kill_bytes:
                    kill_processes([pid])

    thread = threading.Thread(target=sample_processes)
    thread.start()
    try:
        yield peak_bytes
    finally:
        stop_event.set()
        thread.join()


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


def kill_process_groups(*pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)))


def read_status_bytes(pid, field):
    """Returns a field of /proc/PID/status, such as VmHWM, or 0 if the process has exited."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith(f"{field}:"):
                return int(line.split()[1]) * 1024
    return 0


def get_peak_memory_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024
