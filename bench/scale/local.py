"""Runs all steps on this machine, with a loopback address and a process for each host."""

import argparse
import fcntl
import json
import os
import secrets
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path
from typing import Any

from bench.scale.hosts import DatasetOptions, HostsFile
from bench.scale.phases import COLD_PHASES
from bench.scale.records import WINDOWS_FILE_NAME, read_records

# The default limits of a worker with 4 GiB. The memory cache shrinks with a worker's rows, from the 1/64 slice's.
WORKER_MEMORY_BYTES = 3 << 30
CACHE_BYTES_PER_ROW = 0.4 * WORKER_MEMORY_BYTES / 207e6
MIN_CACHE_BYTES = 1 << 20
POLL_SECONDS = 0.1


def create_hosts_file(options: argparse.Namespace, path: Path) -> dict[str, Any]:
    """Keeps the hosts of an existing file, whose cluster holds the loaded data set."""
    dataset = DatasetOptions(options.slice, 0, options.seed, options.plan_day_count, options.full_rate)
    role_lists = [["catalog", "coordinator"], ["object_store"]] + [["coordinator"]] * (options.coordinators - 1)
    role_lists += [["worker"]] * options.workers + [["client", "loader"]] * options.clients + [["writer"]]
    # Concurrent runs use the same ports on different addresses.
    subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
    hosts = [{"name": f"{subnet}.{index}", "roles": roles} for index, roles in enumerate(role_lists, 1)]
    if path.exists():
        previous = json.loads(path.read_text())
        if (previous["dataset"], [host["roles"] for host in previous["hosts"]]) != (asdict(dataset), role_lists):
            raise ValueError(f"{path} has another data set or other hosts; pass --reload or another --directory")
        hosts = previous["hosts"]
    row_count = dataset.create_dataset(path.with_name("check")).row_count
    cache_bytes = max(MIN_CACHE_BYTES, int(options.cache_factor * CACHE_BYTES_PER_ROW * row_count / options.workers))
    worker = {
        "thread_count": 1,
        "memory_cache_bytes": cache_bytes,
        "disk_cache_bytes": int(options.disk_cache_gb * 1e9),
    }
    worker["memory_limit_bytes"] = int(0.6 * WORKER_MEMORY_BYTES) + cache_bytes
    settings: dict[str, Any] = {"worker": worker, "maintenance": {"retention_seconds": 600}}
    for section, fields in json.loads(options.settings.read_text()).items() if options.settings else ():
        settings[section] = settings.get(section, {}) | fields
    return {"dataset": asdict(dataset), "settings": settings, "hosts": hosts}


class LocalRun:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._hosts_path = directory / "hosts.json"
        self.record_directory = directory / "records"

    def run_step(self, step: str, *arguments: object) -> None:
        subprocess.run(self._create_command(step, *arguments), check=True)

    def run_on_records(self, step: str, *arguments: object) -> None:
        self.run_step(step, self.record_directory, "--data-directory", self._directory / "check", *arguments)

    def run_on_hosts(self, step: str, *arguments: object, roles: Sequence[str] = ()) -> None:
        """Runs the step at once on the hosts with any of `roles`, or on all.

        If it fails on one host, it is ended on the others, unless the step is `stop`.
        """
        hosts_file = HostsFile(self._hosts_path)
        processes = []
        try:
            for name in hosts_file.list_hosts(*roles) if roles else hosts_file.roles:
                directories = (
                    "--data-directory",
                    self._directory / name,
                    "--output-directory",
                    self.record_directory / name,
                )
                processes.append(subprocess.Popen(self._create_command(step, "--host", name, *directories, *arguments)))
            while None in (codes := [process.poll() for process in processes]) and (step == "stop" or not any(codes)):
                time.sleep(POLL_SECONDS)
        finally:
            for process in processes:
                process.terminate()
                process.wait()
        if any(codes):
            raise RuntimeError(f"the step {step} ended with exit_codes={codes}")

    def _create_command(self, step: str, *arguments: object) -> list[str]:
        return [sys.executable, "-m", "bench.scale", step, "--hosts", str(self._hosts_path), *map(str, arguments)]


def lock_directory(directory: Path) -> None:
    """Holds the lock until the process exits. A second run would stop the first one's cluster."""
    try:
        fcntl.flock(os.open(directory, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise RuntimeError(f"another run uses --directory={directory}") from None


def run_locally(options: argparse.Namespace, traffic_arguments: list[str]) -> None:
    """Reports the windows of this call, and with them the load if the cluster is new."""
    directory = options.directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    lock_directory(directory)
    if options.reload and (directory / "hosts.json").exists():
        for path in filter(Path.is_dir, directory.iterdir()):
            shutil.rmtree(path)
        (directory / "hosts.json").unlink()
    (directory / "hosts.json").write_text(json.dumps(create_hosts_file(options, directory / "hosts.json"), indent=1))
    run = LocalRun(directory)
    first_ordinal = len(read_records(run.record_directory, WINDOWS_FILE_NAME))
    run.run_step("configure")
    try:
        run.run_on_hosts("start", "--sample-interval=2", "--evict-page-cache")
        run.run_on_hosts(
            "load",
            "--load-row-count=16000000",
            "--load-concurrency=1",
            *["--arrival-order"] * options.arrival_order,
            roles=["loader"],
        )
        groups: list[list[str]] = []
        for phase in options.phases:
            if not groups or phase in COLD_PHASES:
                groups.append([])
            groups[-1].append(phase)
        for phases in groups:
            if phases[0] in COLD_PHASES:
                run.run_on_hosts("clear-caches", roles=["worker"])
            run.run_on_hosts("run", *traffic_arguments, "--phases", *phases, roles=["client", "writer"])
    finally:
        run.run_on_hosts("stop")
    try:
        if not options.skip_check:
            run.run_on_records("check", f"--first-window={first_ordinal}")
    finally:
        run.run_on_records("report", f"--first-window={first_ordinal}")
