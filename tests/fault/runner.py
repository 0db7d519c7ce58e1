"""Starts a testbed, records a history under a seeded fault schedule, and checks it."""

import argparse
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from fault.checker import OPERATION_TIMEOUT_SECONDS, print_report
from fault.clients import RecordingOptions
from fault.history import read_history, record_operation
from fault.injector import Fault, FaultInjector, FaultNotTriggeredError
from fault.recorder import record_history
from fault.schedule import FAULT_TYPES, generate_schedule
from fault.testbed import IsolatedHost, start_testbed
from fault.workload import list_table_names
from harness.cluster import wait_until


def inject_fault(options: RecordingOptions, hosts: list[IsolatedHost], fault: Fault) -> None:
    injector = FaultInjector(fault, hosts, list_table_names(options.table_prefix))
    with record_operation(options.history_path, "fault", injector.host.node_name, **asdict(fault)) as operation:
        try:
            getattr(injector, fault.name)(*fault.arguments)
        except FaultNotTriggeredError as error:
            operation.error = str(error)
        operation.process = injector.host.node_name


def restart_crashed_hosts(history_path: Path, hosts: list[IsolatedHost]) -> None:
    for host in hosts:
        if host.count_running_processes() < len(host.processes):
            with record_operation(history_path, "crash", host.node_name) as operation:
                operation.error = "a process exited without being killed"
                host.start_processes()


def wait_for_progress(history_path: Path) -> None:
    """Waits for the next successful write and read."""
    byte_offset = history_path.stat().st_size

    def list_successful_kinds():
        return {operation.kind for operation in read_history(history_path, byte_offset) if operation.has_succeeded}

    wait_until(lambda: list_successful_kinds() >= {"write", "read"}, OPERATION_TIMEOUT_SECONDS)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives history.jsonl and logs/")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--fault-count", type=int, default=len(FAULT_TYPES))
    parser.add_argument("--max-round-size", type=int, default=3, help="the limit on concurrent faults")
    parser.add_argument("--filter", default="", help="a regular expression that selects faults by 'NAME ROLE ARGUMENT'")
    parser.add_argument("--relays", action="store_true", help="start 6 workers and send their tasks through relays")
    parser.add_argument(
        "--default-settings", action="store_true", help="do not force shuffles, cache misses and short leases"
    )
    arguments = parser.parse_args()
    fault_types = [entry for entry in FAULT_TYPES if re.search(arguments.filter, " ".join(map(str, entry)))]
    if not fault_types:
        parser.error(f"--filter {arguments.filter!r} matches no entry of FAULT_TYPES")

    hosts = start_testbed(arguments.output_directory.resolve() / "logs", arguments.relays, arguments.default_settings)
    options = RecordingOptions(arguments.output_directory / "history.jsonl", "fault", arguments.seed)
    with record_history(options), ThreadPoolExecutor(arguments.max_round_size) as executor:
        wait_for_progress(options.history_path)
        for faults in generate_schedule(arguments.seed, fault_types, arguments.fault_count, arguments.max_round_size):
            list(executor.map(partial(inject_fault, options, hosts), faults))
            restart_crashed_hosts(options.history_path, hosts)
            wait_for_progress(options.history_path)
    return print_report(options.history_path)


if __name__ == "__main__":
    sys.exit(main())
