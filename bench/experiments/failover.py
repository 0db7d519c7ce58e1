"""Measures how long each fault delays the queries of a deployment in network namespaces. See journal/failover.md."""

import argparse
import json
import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import duckdb
import psutil

from bench.experiments.overload import run_busy_processes
from fault.injector import drop_packets
from fault.testbed import DEFAULT_SETTINGS, HOST_COUNTS, IsolatedHost, start_testbed
from harness.cluster import connect_warehouse
from harness.deployment import start_hosts
from harness.proxy import CountingProxy

ROW_COUNT = 2_000_000
SESSION_COUNT = 12
FAULT_SECONDS = 15
QUERY = "SELECT sum(id) FROM wh.events WHERE md5(id::VARCHAR) <> '' AND shard < 2"
EXPECTED_ROWS = [(sum(index for index in range(ROW_COUNT) if index % 16 < 2),)]

HostsByRole = dict[str, list[IsolatedHost]]


@contextmanager
def pause_hosts(*hosts: IsolatedHost) -> Iterator[None]:
    for host in hosts:
        host.send_signal(signal.SIGSTOP)
    yield
    for host in hosts:
        host.send_signal(signal.SIGCONT)


def kill_workers(hosts: HostsByRole, worker_count: int) -> None:
    """The pause simulates the time for which a killed process frees its memory before its sockets close."""
    workers = hosts["worker"][:worker_count]
    with pause_hosts(*workers):
        for worker in workers:
            time.sleep(0.05)
            worker.end_processes(signal.SIGKILL)
    time.sleep(5)
    start_hosts(list(workers))


def pause_coordinator(hosts: HostsByRole) -> None:
    with pause_hosts(hosts["coordinator"][0]):
        time.sleep(FAULT_SECONDS)


def partition_coordinator(hosts: HostsByRole) -> None:
    with drop_packets([(hosts["coordinator"][0].name, member.name) for member in hosts["catalog"]]):
        time.sleep(FAULT_SECONDS)


def pause_each_catalog_member(hosts: HostsByRole) -> None:
    for member in hosts["catalog"]:
        with pause_hosts(member):
            time.sleep(5)
        time.sleep(1)


def pause_catalog(hosts: HostsByRole) -> None:
    with pause_hosts(*hosts["catalog"]):
        time.sleep(6)


def throttle_coordinator(hosts: HostsByRole) -> None:
    for _ in range(FAULT_SECONDS):
        with pause_hosts(hosts["coordinator"][0]):
            time.sleep(1.2)
        time.sleep(0.2)


def starve_coordinator(hosts: HostsByRole) -> None:
    """Confines a coordinator to one core, which it shares with 100 busy processes."""
    cores = os.sched_getaffinity(0)

    def set_coordinator_cores(allowed_cores: set[int]) -> None:
        for thread in psutil.Process(hosts["coordinator"][0].list_pids()[0]).threads():
            os.sched_setaffinity(thread.id, allowed_cores)

    set_coordinator_cores({max(cores)})
    with run_busy_processes(max(cores), 100):
        time.sleep(FAULT_SECONDS)
    set_coordinator_cores(cores)


FAULTS: dict[str, Callable[[HostsByRole], None]] = {
    "kill_3_workers": partial(kill_workers, worker_count=3),
    "kill_6_workers": partial(kill_workers, worker_count=6),
    "pause_coordinator": pause_coordinator,
    "partition_coordinator": partition_coordinator,
    "pause_each_catalog_member": pause_each_catalog_member,
    "pause_catalog": pause_catalog,
    "throttle_coordinator": throttle_coordinator,
    "starve_coordinator": starve_coordinator,
}


def measure_fault(hosts: HostsByRole, fault_name: str) -> dict[str, object]:
    host = hosts["load_balancer"][0]
    latencies: list[float] = []
    errors: Counter[str] = Counter()
    is_stopped = threading.Event()

    def run_session(connection: duckdb.DuckDBPyConnection) -> None:
        with connection:
            while not is_stopped.wait(0.05):
                start_time = time.monotonic()
                try:
                    assert connection.execute(QUERY).fetchall() == EXPECTED_ROWS
                except duckdb.Error as error:
                    errors[str(error).split(":")[0]] += 1
                latencies.append(time.monotonic() - start_time)

    with CountingProxy(host.endpoint) as proxy, ThreadPoolExecutor(SESSION_COUNT) as executor:
        sessions = [
            executor.submit(run_session, connect_warehouse(proxy.endpoint, host.token, host.ca_path, threads=1))
            for _ in range(SESSION_COUNT)
        ]
        try:
            time.sleep(2)
            FAULTS[fault_name](hosts)
            time.sleep(3)
        finally:
            is_stopped.set()
        for session in sessions:
            session.result()
    return {
        "fault": fault_name,
        "query_count": len(latencies),
        "max_latency_seconds": round(max(latencies), 1),
        "reconnection_count": len(proxy.uploaded_streams) - SESSION_COUNT,
        "errors": errors,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    arguments = parser.parse_args()
    HOST_COUNTS.update(coordinator=3, object_store=1, load_balancer=1)
    hosts = start_testbed(arguments.log_directory, worker_count=8, settings=DEFAULT_SETTINGS)
    events = f"SELECT range AS id, range % 16 AS shard FROM range({ROW_COUNT})"
    hosts[0].load_query("events", events, "--create", "--partition-by", "shard")
    hosts_by_role = {role: [host for host in hosts if host.role == role] for role in HOST_COUNTS}
    for fault_name in arguments.faults:
        time.sleep(3)  # Lets the load balancer see every coordinator again.
        print(json.dumps(measure_fault(hosts_by_role, fault_name)), flush=True)


if __name__ == "__main__":
    main()
