"""Measures throughput and retries through one slow coordinator that sees hundreds of workers. See journal/overload.md.

The deployment has TLS and HAProxy. Each worker process is registered under many names, each with its own connections.
The coordinator shares one core with busy processes.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import duckdb
import psutil

from bench.testbed import restrict_cores
from harness.catalog import run_etcdctl
from harness.cluster import REPOSITORY_ROOT
from harness.deployment import DeployedHost, run_deployment
from harness.metrics import fetch_metrics

SEGMENT_ROW_COUNT = 1000
# Enough segments to use most relays. With a task for every name, the workers exhaust the threads of one machine.
ROW_COUNT = 64 * SEGMENT_ROW_COUNT


def register_worker_names(catalog_host: DeployedHost, worker_hosts: list[DeployedHost], name_count: int) -> None:
    (member_name,) = (process["name"] for process in catalog_host.processes if process["role"] == "catalog")
    header = (REPOSITORY_ROOT / "src" / "catalog" / "membership.hpp").read_text()
    exchange_version = int(header.partition("kExchangeVersion = ")[2].partition(";")[0])
    for index in range(len(worker_hosts), name_count):
        zero_count, host_index = divmod(index, len(worker_hosts))
        (config_path,) = worker_hosts[host_index].data_directory.glob("worker-*/config.json")
        config = json.loads(config_path.read_text())
        # Leading zeros in the port make a distinct address, and so a distinct channel, for the same socket.
        name, address = f"alias-{index}", config["internal_address"].replace(":", ":" + "0" * zero_count)
        # A NodeRecord in protobuf's wire format: name, address and exchange_version.
        node_record = f"\x0a{len(name):c}{name}\x12{len(address):c}{address}\x28{exchange_version:c}"
        tls_arguments = [
            f"--{option}={config['security'][field]}"
            for option, field in (("cacert", "ca_file"), ("cert", "certificate_file"), ("key", "private_key_file"))
        ]
        assert run_etcdctl(catalog_host, member_name, *tls_arguments, "put", f"workers/{name}", node_record) == "OK"


@contextmanager
def run_busy_processes(core: int, process_count: int) -> Iterator[None]:
    command = [sys.executable, "-c", "while True: pass"]
    with restrict_cores({core}):
        # Linux's autogroup scheduling divides a core equally among sessions, whatever their thread counts.
        processes = [subprocess.Popen(command, start_new_session=True) for _ in range(process_count)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def run_queries(connection: duckdb.DuckDBPyConnection, end_time: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    while time.monotonic() < end_time:
        try:
            rows = connection.execute("SELECT sum(n) FROM wh.numbers").fetchall()
        except duckdb.Error as error:
            counts["failed_" + re.findall("[A-Z_]{6,}", str(error))[0]] += 1
        else:
            assert rows == [(ROW_COUNT * (ROW_COUNT - 1) // 2,)]
            counts["finished" if time.monotonic() < end_time else "finished_after_phase"] += 1
    return counts


def read_counters(coordinator_host: DeployedHost) -> Counter[str]:
    (process,) = coordinator_host.processes
    metrics = fetch_metrics(process["metrics_address"])
    counters = Counter({name.split('"')[1]: int(value) for name, value in metrics.items() if "task_retries" in name})
    counters["cpu_milliseconds"] = int(1000 * sum(psutil.Process(process["pid"]).cpu_times()[:2]))
    counters["opened_descriptors"] = psutil.Process(process["pid"]).num_fds()
    return counters


def measure_phase(
    host: DeployedHost, connection: duckdb.DuckDBPyConnection, session_count: int, seconds: float
) -> Counter[str]:
    initial_counters = read_counters(host)
    end_time = time.monotonic() + seconds
    with ThreadPoolExecutor(session_count) as executor:
        sessions = [executor.submit(run_queries, connection.cursor(), end_time) for _ in range(session_count)]
    counts: Counter[str] = sum((session.result() for session in sessions), Counter())
    return counts + (read_counters(host) - initial_counters)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--process-count", type=int, default=20)
    parser.add_argument("--name-count", type=int, default=860)
    parser.add_argument("--busy-process-count", type=int, default=15)
    parser.add_argument("--session-counts", type=int, nargs="+", default=[6, 186, 6], help="one phase each")
    parser.add_argument("--phase-seconds", type=float, default=60)
    arguments = parser.parse_args()
    *worker_cores, coordinator_core = sorted(os.sched_getaffinity(0))
    role_lists = [["catalog", "object_store", "load_balancer"], ["coordinator"]] + [
        ["worker"]
    ] * arguments.process_count
    settings = {"worker": {"thread_count": 1, "memory_limit_bytes": 3 << 30}}
    with (
        tempfile.TemporaryDirectory() as directory,
        restrict_cores(set(worker_cores)),
        run_deployment(Path(directory), *role_lists, settings=settings) as deployment,
    ):
        catalog_host, coordinator_host, *worker_hosts = deployment.hosts
        sql = f"SELECT range AS n FROM range({ROW_COUNT})"
        catalog_host.load_query("numbers", sql, "--create", "--partition-by", f"n // {SEGMENT_ROW_COUNT}")
        register_worker_names(catalog_host, worker_hosts, arguments.name_count)
        coordinator_host.stop_processes()
        with restrict_cores({coordinator_core}):
            coordinator_host.start_processes()
        with coordinator_host.connect_client(threads=1) as connection:
            run_queries(connection, time.monotonic() + 10)
            with run_busy_processes(coordinator_core, arguments.busy_process_count):
                for session_count in arguments.session_counts:
                    counts = measure_phase(coordinator_host, connection, session_count, arguments.phase_seconds)
                    print(json.dumps({"session_count": session_count, **counts}), flush=True)


if __name__ == "__main__":
    main()
