"""A cluster with the freight tables that is kept between benchmark runs, and workers with other settings for it."""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil

from bench.freight.dataset import FreightDataset
from bench.testbed import restrict_cores
from harness.cluster import BINARY_PATH, BUILD_DIRECTORY, LocalCluster, run_cluster, wait_until
from harness.proxy import CountingProxy

# The coordinator avoids a restarted worker until it has reconnected.
RECONNECT_SECONDS = 2


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--row-count", type=int, default=100_000_000, help="rows of the shipments table")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data and the traffic")
    parser.add_argument("--workers", type=int, default=2, help="worker processes")
    parser.add_argument("--worker-threads", type=int, default=4, help="threads per worker")
    parser.add_argument("--round-count", type=int, default=3, help="measurements of each variant, which alternate")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data", help="keeps files and cluster")
    return parser


@contextmanager
def open_freight_cluster(options: argparse.Namespace) -> Iterator[tuple[FreightDataset, LocalCluster]]:
    dataset = FreightDataset(options.data_directory, options.row_count, options.seed)
    arguments = ("--workers", options.workers, "--worker-threads", options.worker_threads)
    with run_cluster(dataset.directory / "cluster", *arguments) as cluster:
        marker_path = cluster.data_directory / "loaded"
        if not marker_path.exists():
            dataset.load_tables(cluster)
            marker_path.touch()
        yield dataset, cluster


@contextmanager
def replace_workers(
    cluster: LocalCluster,
    settings: dict[str, int],
    latency_seconds: float = 0,
    keeps_disk_cache: bool = False,
    binary_path: Path = BINARY_PATH,
) -> Iterator[CountingProxy]:
    """Runs workers on the coordinator's cores. Yields their store proxy, with `latency_seconds` per request."""
    workers = [process for process in cluster.processes if process["role"] == "worker"]
    configs = [json.loads((cluster.data_directory / worker["name"] / "config.json").read_text()) for worker in workers]
    store_address = configs[0]["object_store"]["endpoints"][0].removeprefix("http://")
    with ExitStack() as stack:
        proxy = stack.enter_context(CountingProxy(store_address, upload_delay_seconds=latency_seconds))

        def start_worker(name: str, config: dict[str, dict[str, object]]) -> int:
            with suppress(psutil.NoSuchProcess):
                if str(cluster.data_directory.resolve() / name) in " ".join(
                    psutil.Process(cluster.get_pid(name)).cmdline()
                ):
                    cluster.kill_process(name)
            directory = cluster.data_directory / name
            if not keeps_disk_cache:
                shutil.rmtree(directory / "data" / "column_cache")
            config["worker"].update(settings)
            config["object_store"]["endpoints"] = [f"http://{proxy.endpoint}"]
            config_path, log_path = directory / "benchmark.json", directory / "benchmark.log"
            config_path.write_text(json.dumps(config))
            with log_path.open("w") as log, restrict_cores(os.sched_getaffinity(cluster.list_pids("coordinator")[0])):
                process = subprocess.Popen([binary_path, "worker", "--config", config_path], stdout=log, stderr=log)
            stack.callback(stack.enter_context(process).terminate)
            wait_until(lambda: "worker started" in log_path.read_text())
            return process.pid

        for worker, config in zip(workers, configs, strict=True):
            worker["pid"] = start_worker(worker["name"], config)
        time.sleep(RECONNECT_SECONDS)
        yield proxy
