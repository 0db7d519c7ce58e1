"""Records the CPU time, disk reads, memory, threads and connections of this host's cluster processes."""

import argparse
import json
import time
from contextlib import suppress
from pathlib import Path

import psutil

from bench.scale.records import Record, append_record


def measure_process_tree(pid: int) -> Record:
    root = psutil.Process(pid)
    processes = [root, *root.children()]
    return {
        "time": round(time.time(), 2),
        "cpu_seconds": round(sum(sum(process.cpu_times()[:2]) for process in processes), 2),
        "host_idle_seconds": psutil.cpu_times().idle + psutil.cpu_times().iowait,
        "host_steal_seconds": psutil.cpu_times().steal,
        "disk_bytes": sum(process.io_counters().read_bytes for process in processes),
        "file_bytes": sum(process.io_counters().read_chars for process in processes),  # Includes page cache hits.
        "read_call_count": sum(process.io_counters().read_count for process in processes),
        "resident_mib": sum(process.memory_info().rss for process in processes) >> 20,
        "thread_count": sum(process.num_threads() for process in processes),
        "connection_count": sum(bool(item.raddr) for process in processes for item in process.net_connections("tcp")),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="the --data-dir of `splitplan deploy up`")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--interval", type=float, default=5, help="seconds between samples")
    options = parser.parse_args()
    while True:
        for process in json.loads((options.data_directory / "cluster.json").read_text()).get("processes", []):
            with suppress(psutil.NoSuchProcess):
                append_record(
                    options.output_directory / "processes.jsonl", process | measure_process_tree(process["pid"])
                )
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
