"""The steps that configure the cluster, and start and stop one host's processes."""

import gzip
import json
import shutil
import subprocess
import sys
from contextlib import suppress

import psutil

from bench.scale.commands import run_unparsed
from bench.scale.hosts import CLUSTER_ROLES, Host, HostsFile
from harness.cluster import CRASH_RECORD

START_TIMEOUT_SECONDS = 480
LOG_TAIL_BYTES = 1 << 20
MONITOR_FILE_NAME = "monitor.pid"


def configure_cluster(hosts_file: HostsFile) -> None:
    """Generates the hosts' bundles. A second run keeps the secrets."""
    hosts_file.deployment_directory.mkdir(mode=0o700, exist_ok=True)
    path = hosts_file.deployment_directory / "benchmark_cluster_file.json"
    path.write_text(json.dumps(hosts_file.create_cluster_file()))
    run_unparsed("deploy", "generate", path, "--output-dir", hosts_file.deployment_directory)


def start_cluster_processes(host: Host) -> None:
    bundle_path = host.hosts_file.deployment_directory / "hosts" / f"{host.name}.json"
    arguments = ("--bundle", bundle_path, "--data-dir", host.cluster_directory, "--timeout", START_TIMEOUT_SECONDS)
    run_unparsed("deploy", "up", *arguments)


def stop_cluster_processes(host: Host) -> None:
    if (host.cluster_directory / "cluster.json").exists():
        run_unparsed("cluster", "down", "--data-dir", host.cluster_directory)


def stop_monitor(host: Host) -> None:
    with suppress(FileNotFoundError, psutil.NoSuchProcess):
        monitor = psutil.Process(int((host.data_directory / MONITOR_FILE_NAME).read_text()))
        if str(host.cluster_directory) in monitor.cmdline():  # Another process can have reused the pid.
            monitor.terminate()


def start_host(host: Host, sample_interval: float, evicts_page_cache: bool) -> None:
    """Leaves the host's cluster processes and its monitor running."""
    stop_monitor(host)
    command = [sys.executable, "-m", "bench.scale.monitor", host.name, host.cluster_directory, host.output_directory]
    command += [f"--interval={sample_interval}", *["--evict-page-cache"] * evicts_page_cache]
    with (host.output_directory / "monitor.log").open("a") as log:
        arguments = list(map(str, command))
        monitor = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    (host.data_directory / MONITOR_FILE_NAME).write_text(str(monitor.pid))
    if host.has_role(*CLUSTER_ROLES):
        start_cluster_processes(host)


def clear_caches(host: Host) -> None:
    """Restarts the host's worker with an empty disk."""
    stop_cluster_processes(host)
    for directory in host.cluster_directory.glob("worker-*/data"):
        shutil.rmtree(directory)
    start_cluster_processes(host)


def stop_host(host: Host) -> None:
    """Copies the end of each log to the output directory. Raises if a process has crashed."""
    stop_monitor(host)
    stop_cluster_processes(host)
    crashed_names = []
    for path in host.cluster_directory.glob("logs/*.log"):
        log = path.read_bytes()
        (host.output_directory / f"{path.name}.gz").write_bytes(gzip.compress(log[-LOG_TAIL_BYTES:]))
        crashed_names += [path.stem] * (CRASH_RECORD in log)
    if crashed_names:
        raise RuntimeError(f"the logs of {crashed_names} under {host.cluster_directory} show a crash")
