"""The options and the set-up that the benchmarks share."""

import argparse
import functools
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench.freight.dataset import FreightDataset
from bench.peer.duckdb_peer import copy_peer_database
from bench.reference import ReferenceDatabase
from bench.tpch.workload import TpchWorkload
from bench.varied.workload import VariedWorkload
from bench.workload import Workload
from harness.cluster import REPOSITORY_ROOT, LocalCluster, run_cluster, wait_until
from harness.metrics import fetch_metrics

DATA_DIRECTORY = REPOSITORY_ROOT / "build" / "data"
# Each factory takes the data directory, the fact table's row count and the seed. The number is the default row count.
WORKLOADS: dict[str, tuple[Callable[[Path, int, int], Workload], int]] = {
    "freight": (FreightDataset, 100_000_000),
    "varied-tuning": (functools.partial(VariedWorkload, half="tuning"), 10_000_000),
    "varied-validation": (functools.partial(VariedWorkload, half="validation"), 10_000_000),
    "varied-operators": (functools.partial(VariedWorkload, half="operators"), 10_000_000),
    "tpch-remote": (functools.partial(TpchWorkload, has_local_tables=False), 0),
    "tpch-hybrid": (functools.partial(TpchWorkload, has_local_tables=True), 0),
}
CLUSTER_OPTIONS = ("--worker-memory", "--worker-cache-memory", "--settings")
# A coordinator has a second worker cache the columns that occur in 12 queries, sampled 250 ms apart.
WARM_UP_RUN_COUNT = 13
WARM_UP_INTERVAL_SECONDS = 0.25
MAX_IDLE_CPU_SHARE = 0.2
MAX_IDLE_CPU_SHARE_PER_WORKER = 0.05


@dataclass
class Testbed:
    workload: Workload
    cluster: LocalCluster
    peer_database_path: Path
    reference: ReferenceDatabase
    server_cores: set[int]
    client_cores: set[int]


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    server_core_count = min(8, max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--workload", choices=WORKLOADS, default="freight", help="the tables and the queries")
    parser.add_argument("--row-count", type=int, help="rows of the largest table; None selects the workload's default")
    parser.add_argument("--queries", default="", metavar="REGEX", help="run only the queries whose names match")
    parser.add_argument("--timeout", type=float, default=120, help="seconds after which a query on the cluster fails")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data and the traffic")
    parser.add_argument("--server-cores", type=int, default=server_core_count, help="cores of the cluster or the peer")
    parser.add_argument("--workers", type=int, default=2, help="worker processes")
    for option in CLUSTER_OPTIONS:
        parser.add_argument(option, dest=option, metavar="VALUE", help="passed to `splitplan cluster up`")
    parser.add_argument("--unclustered", action="store_true", help="store rows in arrival order in both systems")
    parser.add_argument("--data-directory", type=Path, default=DATA_DIRECTORY, help="keeps generated files")
    parser.add_argument("--cluster-copy", type=Path, help="keeps the loaded cluster's files for later runs")
    return parser


def raise_on_sigterm() -> None:
    """Makes SIGTERM unwind the stack like Ctrl-C. Otherwise the cluster's processes would outlive the benchmark."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@functools.cache
def list_node_pids(node_pid: int) -> list[int]:
    """A catalog member runs etcd as its child."""
    return [node_pid, *(child.pid for child in psutil.Process(node_pid).children() if child.name() == "etcd")]


def get_cpu_seconds(pids: Iterable[int]) -> float:
    """Sums the processes' CPU clocks. The clock id is the one that clock_getcpuclockid(3) returns on Linux."""
    return sum(time.clock_gettime((~pid << 3) | 2) for node_pid in pids for pid in list_node_pids(node_pid))


def fetch_evicted_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    """Returns the work that all workers have discarded, by the resource that they reclaimed."""
    seconds: Counter[str] = Counter()
    for worker in (process for process in cluster.processes if process["role"] == "worker"):
        for name, value in fetch_metrics(worker["metrics_address"]).items():
            if name.startswith("splitplan_evicted_task_cpu_seconds_total"):
                seconds[name.split('"')[1]] += round(value)
    return seconds


def get_peak_resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


@contextmanager
def restrict_cores(cores: set[int]) -> Iterator[None]:
    """Restricts the calling thread, and the threads and processes that it starts, to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@contextmanager
def report_duration(step_name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{step_name}: {time.monotonic() - start_time:.1f} s", flush=True)


def warm_cluster(cluster: LocalCluster, workload: Workload, run_count: int) -> None:
    """After WARM_UP_RUN_COUNT runs, the workers have cached both copies of every column that the queries read."""
    with cluster.connect_client() as connection:
        for sql in workload.list_warm_up_statements():
            for _ in range(run_count):
                connection.execute(sql).fetchall()
                time.sleep(WARM_UP_INTERVAL_SECONDS)
    wait_for_idle_cluster(cluster)


def wait_for_idle_cluster(cluster: LocalCluster, timeout_seconds: float = 600) -> None:
    max_cpu_share = MAX_IDLE_CPU_SHARE + MAX_IDLE_CPU_SHARE_PER_WORKER * len(cluster.list_pids("worker"))

    def is_cluster_idle() -> bool:
        start_cpu_seconds = get_cpu_seconds(cluster.list_pids())
        time.sleep(1)
        return get_cpu_seconds(cluster.list_pids()) - start_cpu_seconds < max_cpu_share

    wait_until(is_cluster_idle, timeout_seconds)


def load_cluster(cluster: LocalCluster, workload: Workload, is_clustered: bool) -> None:
    with report_duration("Load the cluster"):
        workload.load_tables(cluster, is_clustered)
    with report_duration("Warm the cluster"):
        warm_cluster(cluster, workload, WARM_UP_RUN_COUNT)


@contextmanager
def create_testbed(options: argparse.Namespace, includes_peer: bool = True) -> Iterator[Testbed]:
    """Loads the same data into a cluster, the peer's database file and the reference database."""
    all_cores = os.sched_getaffinity(0)
    server_cores = set(sorted(all_cores)[-options.server_cores :])
    create_workload, default_row_count = WORKLOADS[options.workload]
    workload = create_workload(options.data_directory, options.row_count or default_row_count, options.seed)
    workload.query_name_pattern = options.queries
    print(
        f"workload={options.workload} row_count={workload.row_count} seed={options.seed} "
        f"server_cores={len(server_cores)} workers={options.workers}"
    )
    with report_duration("Generate the data"):
        workload.generate_tables()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=workload.directory)))
        os.environ["XDG_CACHE_HOME"] = str(directory / "cache")
        up_arguments = ["--workers", options.workers]
        up_arguments += [f"{option}={value}" for option in CLUSTER_OPTIONS if (value := vars(options)[option])]
        is_loaded = options.cluster_copy and options.cluster_copy.exists()
        if is_loaded:
            shutil.copytree(options.cluster_copy, directory / "cluster")
        with restrict_cores(server_cores):
            cluster = stack.enter_context(run_cluster(directory / "cluster", *up_arguments))
        with report_duration("Load all systems"), ThreadPoolExecutor() as executor:
            loads = [] if is_loaded else [executor.submit(load_cluster, cluster, workload, not options.unclustered)]
            if includes_peer:
                copy_peer_database(workload, directory / "peer.duckdb", not options.unclustered)
            reference = ReferenceDatabase(workload)
            for load in loads:
                load.result()
        if options.cluster_copy and not is_loaded:
            cluster.stop_processes()
            shutil.copytree(cluster.data_directory, options.cluster_copy, ignore=shutil.ignore_patterns("*.socket*"))
            with restrict_cores(server_cores):
                cluster.start_processes()
        if options.cluster_copy:
            warm_cluster(cluster, workload, run_count=1)
        client_cores = all_cores - server_cores or all_cores
        yield Testbed(workload, cluster, directory / "peer.duckdb", reference, server_cores, client_cores)
