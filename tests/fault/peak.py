"""Kills and pauses nodes under the freight benchmark's peak traffic, with default settings, and checks every answer."""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.scale.records import REQUESTS_FILE_SUFFIX, append_record, read_records
from fault.checker import OPERATION_TIMEOUT_SECONDS, parse_error_code, print_report
from fault.clients import RecordingOptions, is_retryable
from fault.injector import Fault
from fault.recorder import record_history
from fault.runner import finish_round, inject_fault
from fault.stall_report import FAULTS_FILE_NAME, print_stall_report
from fault.testbed import DEFAULT_SETTINGS, IsolatedHost, start_testbed
from harness.cluster import wait_until
from harness.deployment import is_member_leader

FAULT_INTERVAL_SECONDS = 25
SESSION_COUNT = 100
# Whole results and their download sizes are checked throughout the faults, for each query once in 2,000 requests.
SAMPLE_INTERVAL_BATCH_COUNT = 20
TRAFFIC_WINDOW_PATTERN = "*-peak"
TRAFFIC_FILE_PATTERN = f"{TRAFFIC_WINDOW_PATTERN}{REQUESTS_FILE_SUFFIX}"
TRAFFIC_START_TIMEOUT_SECONDS = 900
# Each entry has a fault's name, its role, the number of hosts that it affects at once, and its duration in seconds.
SCHEDULE = (
    ("kill_host", "worker", 1, 5),
    ("pause_host", "worker", 1, 10),
    ("kill_host", "worker", 4, 5),
    ("pause_host", "worker", 4, 10),
    ("kill_host", "coordinator", 1, 5),
    ("pause_host", "coordinator", 1, 15),
    ("kill_host", "catalog", 1, 5),
    ("pause_host", "catalog", 1, 10),
    ("kill_host", "object_store", 1, 5),
    ("erase_disk", "worker", 2, 1),
)
FRONT_ROLE_LISTS = [["catalog", "coordinator", "load_balancer"]] * 2 + [["catalog", "coordinator"]]
WHOLE_HOST_SCHEDULE = (
    *(
        (name, role, 1, 15)
        for role in ("worker", "catalog")
        for name in ("pause_host", "isolate_host", "starve_host", "kill_host")
    ),
    ("restart_hosts_in_turn", "worker", 1, 0),
    ("terminate_role", "worker", 1, 0),
)
ALL_HOST_FAULT_SECONDS = 45
ALL_HOST_FAULT_NAMES = ("restart_hosts_in_turn", "terminate_role")


def is_catalog_leader(host: IsolatedHost) -> bool:
    address = next(process["address"] for process in host.processes if process["name"] == host.node_name)
    return is_member_leader(host.disk_directory, address)


def select_hosts(hosts: list[IsolatedHost], role: str, host_count: int, generator: random.Random) -> list[IsolatedHost]:
    """Of the catalog members, selects the leader."""
    candidates = [host for host in hosts if host.role == role]
    if role == "catalog":
        return wait_until(lambda: list(filter(is_catalog_leader, candidates)))[:host_count]
    return generator.sample(candidates, host_count)


def inject_faults(options: RecordingOptions, hosts: list[IsolatedHost], schedule: list[tuple]) -> None:
    generator = random.Random(options.seed)
    start_time = time.monotonic()
    for index, (name, role, host_count, duration_seconds) in enumerate(schedule, 1):
        time.sleep(max(0, start_time + index * FAULT_INTERVAL_SECONDS - time.monotonic()))
        fault = Fault(name, role, (), duration_seconds, options.seed)
        targets = [
            hosts if name in ALL_HOST_FAULT_NAMES else [host]
            for host in select_hosts(hosts, role, host_count, generator)
        ]
        append_record(options.history_path.with_name(FAULTS_FILE_NAME), {"name": f"{name} {role}", "time": time.time()})
        with ThreadPoolExecutor(host_count) as executor:
            # Every fault is much shorter than the default lease TTL.
            list(executor.map(partial(inject_fault, options, fault=fault, can_expire_pins=False), targets))
        finish_round(options.history_path, hosts)


def print_traffic_report(record_directory: Path) -> int:
    """Returns the exit status, which is 1 if an error is not retryable or a request exceeded the timeout."""
    requests = read_records(record_directory, TRAFFIC_FILE_PATTERN)
    errors = [request["error"] for request in requests if "error" in request]
    max_seconds = round(max(request["end_time"] - request["start_time"] for request in requests), 1)
    summary = {"count": len(requests), "errors": Counter(map(parse_error_code, errors)), "max_seconds": max_seconds}
    print(json.dumps({"freight": summary}))
    return 0 if all(map(is_retryable, errors)) and max_seconds <= OPERATION_TIMEOUT_SECONDS else 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives the records, the generated data and logs/")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--worker-count", type=int, default=12, help="at least 5; relays are used above 48")
    parser.add_argument("--row-count", type=int, default=20_000_000, help="rows of the shipments table")
    parser.add_argument("--whole-hosts", action="store_true", help="give each host several roles, which fail together")
    parser.add_argument("--filter", default="", help="a regular expression that selects faults by 'NAME ROLE'")
    parser.add_argument("--data-directory", type=Path, help="keeps the generated data between runs")
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    data_directory = (arguments.data_directory or directory).resolve()
    schedule = [
        entry
        for entry in (WHOLE_HOST_SCHEDULE if arguments.whole_hosts else SCHEDULE)
        if re.search(arguments.filter, " ".join(entry[:2]))
    ]
    role_lists = FRONT_ROLE_LISTS + [["worker", "object_store"]] * arguments.worker_count

    def make_command(step: str, *step_arguments: object) -> list[str]:
        host = (directory,) if step == "check" else ("--host", "127.0.0.1", "--output-directory", directory)
        paths = ("--hosts", directory / "hosts.json", "--data-directory", data_directory)
        return [sys.executable, "-m", "bench.scale", step, *map(str, host + paths + step_arguments)]

    hosts = start_testbed(
        directory / "logs", arguments.worker_count, DEFAULT_SETTINGS, role_lists if arguments.whole_hosts else None
    )
    hosts_file = {
        "dataset": {"row_count": arguments.row_count, "seed": arguments.seed},
        "hosts": [{"name": "127.0.0.1", "roles": ["loader", "client", "writer"]}],
    }
    (directory / "hosts.json").write_text(json.dumps(hosts_file))
    os.environ["XDG_CACHE_HOME"] = str(data_directory / "cache")
    for path in data_directory.rglob("*.token"):
        path.unlink()
    subprocess.run(make_command("load"), check=True)
    # Fills the file cache. Otherwise every concurrent q08 would parse the 2 GB CSV file.
    subprocess.run(make_command("run", "--session-count", 1, "--phases", "each-query"), check=True)
    options = RecordingOptions(directory / "history.jsonl", "fault", arguments.seed)
    duration_seconds = (len(schedule) + 1) * FAULT_INTERVAL_SECONDS
    duration_seconds += ALL_HOST_FAULT_SECONDS * sum(name in ALL_HOST_FAULT_NAMES for name, *_ in schedule)
    traffic = ("--session-count", SESSION_COUNT, "--duration", duration_seconds, "--ramp-up", 0, "--phases", "peak")
    with record_history(options):
        clients = subprocess.Popen(make_command("run", *traffic, "--sample-interval", SAMPLE_INTERVAL_BATCH_COUNT))
        wait_until(lambda: read_records(directory, TRAFFIC_FILE_PATTERN), TRAFFIC_START_TIMEOUT_SECONDS)
        inject_faults(options, hosts, schedule)
        exit_statuses = [clients.wait()]  # The load generator has its own timeout.
    print_stall_report(directory, TRAFFIC_WINDOW_PATTERN)
    exit_statuses += [print_traffic_report(directory), print_report(options.history_path)]
    exit_statuses.append(subprocess.call(make_command("check")))
    return int(any(exit_statuses))


if __name__ == "__main__":
    sys.exit(main())
