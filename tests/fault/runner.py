"""Starts a testbed, records a history under a seeded fault schedule, and checks it."""

import argparse
import json
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path

from fault.checker import OPERATION_TIMEOUT_SECONDS, print_report
from fault.clients import RETRY_INTERVAL_SECONDS, RETRYABLE_EXIT_STATUS, Poller, Reader, RecordingOptions
from fault.history import Operation, read_history, record_operation
from fault.injector import Fault, FaultInjector, FaultNotTriggeredError, delete_files
from fault.recorder import record_history
from fault.schedule import FAULT_TYPES, generate_schedule
from fault.testbed import DEFAULT_SETTINGS, HOST_COUNTS, RELAY_SETTINGS, SETTINGS, IsolatedHost, start_testbed
from fault.workload import list_table_names
from harness.cluster import BINARY_PATH, wait_until
from harness.deployment import start_hosts
from harness.metrics import fetch_metrics

DEFAULT_LEASE_TTL_SECONDS = 60
RELAY_WORKER_COUNT = 6
# Exceeds the default max_fan_out of 48, also while a worker is down.
DEFAULT_RELAY_WORKER_COUNT = 52
# Exceeds the 5 minutes after which a merge whose workers crashed is repeated.
COMPACTION_TIMEOUT_SECONDS = 360
# This many equal runs are a full tier.
PROBE_BATCH_COUNT = 8
# They show whether the history covers code paths that a client cannot observe.
SERVER_COUNTERS = {
    "relay_call_count": 'splitplan_calls_total{code="OK",method="RelayTasks"}',
    "result_cache_merge_count": "splitplan_result_cache_merges_total",
}


def inject_fault(options: RecordingOptions, hosts: list[IsolatedHost], fault: Fault, **request: object) -> None:
    injector = FaultInjector(fault, hosts, list_table_names(options.table_prefix))
    request |= asdict(fault)
    with record_operation(options.history_path, "fault", injector.host.node_name, **request) as operation:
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


def record_server_counters(history_path: Path, hosts: list[IsolatedHost]) -> None:
    processes = [process for host in hosts for process in host.processes if process.get("metrics_address")]
    with record_operation(history_path, "metrics", "runner") as operation:
        for process in processes:
            with suppress(OSError):  # restart_crashed_hosts reports a process that has exited.
                metrics = fetch_metrics(process["metrics_address"])
                counters = {name: int(metrics.get(sample_name, 0)) for name, sample_name in SERVER_COUNTERS.items()}
                operation.response[process["pid"]] = counters


def wait_for_progress(history_path: Path) -> None:
    """Waits for the next successful write and read."""
    byte_offset = history_path.stat().st_size

    def list_successful_kinds():
        return {operation.kind for operation in read_history(history_path, byte_offset) if operation.has_succeeded}

    wait_until(lambda: list_successful_kinds() >= {"write", "read"}, OPERATION_TIMEOUT_SECONDS)


def finish_round(history_path: Path, hosts: list[IsolatedHost]) -> None:
    restart_crashed_hosts(history_path, hosts)
    wait_for_progress(history_path)
    record_server_counters(history_path, hosts)


def run_command_with_retries(*arguments: object) -> dict:
    deadline = time.monotonic() + OPERATION_TIMEOUT_SECONDS
    command = [BINARY_PATH, *map(str, arguments)]
    while True:
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        if result.returncode != RETRYABLE_EXIT_STATUS or time.monotonic() > deadline:
            result.check_returncode()
            return json.loads(result.stdout)
        time.sleep(RETRY_INTERVAL_SECONDS)


def record_compaction_progress(options: RecordingOptions) -> None:
    """Waits for the coordinators that met the faults to merge a new table, and whatever is due in the others."""
    probe_name, path = f"{options.table_prefix}_probe", options.history_path.with_name("probe.csv")
    path.write_text("id\n1\n")
    for index in range(PROBE_BATCH_COUNT):
        run_command_with_retries("load", probe_name, path, "--create", "--batch-id", f"{probe_name}-{index}")

    def is_compacted(operation: Operation) -> bool:
        layout = run_command_with_retries("table", "describe", operation.request["table_name"])
        operation.response = {name: layout[name] for name in ("segment_count", "backlog_byte_count")}
        is_probe = layout["name"] == probe_name
        return layout["segment_count"] < PROBE_BATCH_COUNT if is_probe else layout["backlog_byte_count"] == 0

    deadline = time.monotonic() + COMPACTION_TIMEOUT_SECONDS
    for table_name in (probe_name, *list_table_names(options.table_prefix)):
        with record_operation(options.history_path, "compaction", "runner", table_name=table_name) as operation:
            try:
                wait_until(partial(is_compacted, operation), deadline - time.monotonic())
            except TimeoutError:
                operation.error = f"merges are still due after timeout_seconds={COMPACTION_TIMEOUT_SECONDS}"


def read_with_empty_caches(options: RecordingOptions, hosts: list[IsolatedHost]) -> None:
    """Records final reads that only the object store can serve. The scrub verifies every byte of the snapshot."""
    stateless_hosts = [host for host in hosts if host.role in ("worker", "coordinator")]
    for host in stateless_hosts:
        host.end_processes(signal.SIGTERM)
        delete_files(host)
    start_hosts(hosts)
    for client_type in (Reader, Poller):
        with client_type(options, 0) as client:
            client.read_final_state()
    addresses = [host.processes[0]["metrics_address"] for host in hosts if host.role == "coordinator"]

    def find_scrub_metrics():
        return next((item for item in map(fetch_metrics, addresses) if item.get("splitplan_scrub_passes_total")), None)

    with record_operation(options.history_path, "scrub", "runner") as operation:
        metrics = wait_until(find_scrub_metrics, OPERATION_TIMEOUT_SECONDS)
        operation.response["byte_count"] = int(metrics["splitplan_scrub_bytes_total"])
        operation.response["damaged_object_count"] = int(metrics["splitplan_damaged_objects"])


def choose_configuration(uses_relays: bool, uses_default_settings: bool) -> tuple[int, dict]:
    """Returns the worker count and the settings."""
    if not uses_relays:
        return HOST_COUNTS["worker"], DEFAULT_SETTINGS if uses_default_settings else SETTINGS
    if uses_default_settings:
        return DEFAULT_RELAY_WORKER_COUNT, DEFAULT_SETTINGS
    return RELAY_WORKER_COUNT, RELAY_SETTINGS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives history.jsonl and logs/")
    parser.add_argument("--sql-writer-count", type=int, default=0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--fault-count", type=int, default=len(FAULT_TYPES))
    parser.add_argument("--max-round-size", type=int, default=3, help="the limit on concurrent faults")
    parser.add_argument("--filter", default="", help="a regular expression that selects faults by 'NAME ROLE ARGUMENT'")
    parser.add_argument("--fault-seconds", type=float, help="the duration of every fault, instead of a random one")
    parser.add_argument("--relays", action="store_true", help="use relays: 6 workers, or 52 with --default-settings")
    parser.add_argument(
        "--default-settings", action="store_true", help="do not force shuffles, cache misses and short leases"
    )
    arguments = parser.parse_args()
    fault_types = [entry for entry in FAULT_TYPES if re.search(arguments.filter, " ".join(map(str, entry)))]
    if not fault_types:
        parser.error(f"--filter {arguments.filter!r} matches no entry of FAULT_TYPES")

    worker_count, settings = choose_configuration(arguments.relays, arguments.default_settings)
    hosts = start_testbed(arguments.output_directory.resolve() / "logs", worker_count, settings)
    options = RecordingOptions(
        arguments.output_directory / "history.jsonl",
        "fault",
        arguments.seed,
        sql_writer_count=arguments.sql_writer_count,
    )
    lease_ttl_seconds = settings.get("catalog", {}).get("lease_ttl_seconds", DEFAULT_LEASE_TTL_SECONDS)
    with record_history(options), ThreadPoolExecutor(arguments.max_round_size) as executor:
        wait_for_progress(options.history_path)
        for faults in generate_schedule(arguments.seed, fault_types, arguments.fault_count, arguments.max_round_size):
            if arguments.fault_seconds is not None:
                faults[:] = [replace(fault, duration_seconds=arguments.fault_seconds) for fault in faults]
            list(executor.map(partial(inject_fault, options, hosts, lease_ttl_seconds=lease_ttl_seconds), faults))
            finish_round(options.history_path, hosts)
    record_compaction_progress(options)
    read_with_empty_caches(options, hosts)
    return print_report(options.history_path)


if __name__ == "__main__":
    sys.exit(main())
