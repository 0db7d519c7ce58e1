"""Samples the counters of this host and of its cluster processes until it is terminated."""

import argparse
import ipaddress
import json
import os
import socket
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from bench.scale.page_cache import evict_files_repeatedly
from bench.scale.records import SAMPLES_FILE_SUFFIX, Record, create_compressed_file


def find_interface(host_name: str) -> str:
    """Returns the interface that has the host's address. A tunnel's bytes also pass through a second interface."""
    address = socket.gethostbyname(host_name)
    names = (name for name, items in psutil.net_if_addrs().items() if any(item.address == address for item in items))
    return "lo" if ipaddress.ip_address(address).is_loopback else next(names)


def measure_host(interface: str, directory: Path) -> Record:
    cpu, disk, network = psutil.cpu_times(), psutil.disk_io_counters(), psutil.net_io_counters(pernic=True)[interface]
    return {
        "user_seconds": round(cpu.user + cpu.nice, 2),
        "system_seconds": round(cpu.system + cpu.irq + cpu.softirq, 2),
        "iowait_seconds": cpu.iowait,
        "steal_seconds": cpu.steal,
        "idle_seconds": cpu.idle,
        "disk_read_mb": round(disk.read_bytes / 1e6, 1),
        "disk_write_mb": round(disk.write_bytes / 1e6, 1),
        "disk_busy_seconds": disk.busy_time / 1000,
        "sent_mb": round(network.bytes_sent / 1e6, 2),
        "received_mb": round(network.bytes_recv / 1e6, 2),
        "free_disk_gb": round(psutil.disk_usage(str(directory)).free / 1e9, 1),
        "load_average": round(os.getloadavg()[0], 1),
    }


def measure_process_tree(pid: int) -> Record:
    root = psutil.Process(pid)
    totals: Counter[str] = Counter()
    for process in (root, *root.children(recursive=True)):
        with process.oneshot():
            cpu, io = process.cpu_times(), process.io_counters()
            totals.update(
                user_ms=round(1000 * cpu.user),
                system_ms=round(1000 * cpu.system),
                disk_read_kb=io.read_bytes // 1000,
                disk_write_kb=io.write_bytes // 1000,
                resident_mib=process.memory_info().rss >> 20,
                thread_count=process.num_threads(),
            )
    return dict(totals)


def measure_processes(cluster_directory: Path) -> Record:
    """Returns the counters by role. Omits a process that is not running."""
    counters = {}
    with suppress(FileNotFoundError):
        for process in json.loads((cluster_directory / "cluster.json").read_text()).get("processes", []):
            with suppress(psutil.NoSuchProcess):
                counters[process["role"]] = measure_process_tree(process["pid"])
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_name")
    parser.add_argument("cluster_directory", type=Path, help="the --data-dir of `splitplan deploy up`")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--interval", type=float, required=True, help="seconds between samples")
    parser.add_argument("--evict-page-cache", action="store_true", help="keep a worker's files out of the page cache")
    options = parser.parse_args()
    interface = find_interface(options.host_name)
    machine_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    identity = {"host": options.host_name, "machine_id": machine_id, "core_count": os.cpu_count()}
    path = options.output_directory / f"{time.time():.0f}{SAMPLES_FILE_SUFFIX}"
    with create_compressed_file(path) as write_record, ExitStack() as stack:
        if options.evict_page_cache:
            stack.enter_context(evict_files_repeatedly(options.cluster_directory, "worker-*/data"))
        while True:
            sample = (
                identity | {"time": round(time.time(), 2)} | measure_host(interface, options.cluster_directory.parent)
            )
            write_record(sample | {"processes": measure_processes(options.cluster_directory)})
            time.sleep(options.interval)


if __name__ == "__main__":
    main()
