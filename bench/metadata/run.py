"""Measures the storage layer: a table of 250,000 segments beside one of 2,500, or the ways to pin the head."""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import duckdb
import psutil

from bench.testbed import get_cpu_seconds, get_peak_resident_mib
from harness.cluster import BINARY_PATH, BUILD_DIRECTORY, LocalCluster, run_cluster

REPEAT_COUNT = 3
Measurements = dict[str, float]


@contextmanager
def run_storage_services() -> Iterator[LocalCluster]:
    """Runs a catalog, an object store and a worker. The benchmark process takes the coordinator's role."""
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), "--workers", 1) as cluster:
        cluster.kill_process("coordinator-0")
        yield cluster


def get_config_option(cluster: LocalCluster) -> str:
    return f"--config={cluster.data_directory}/coordinator-0/config.json"


def run_benchmark(cluster: LocalCluster, *arguments: str) -> Measurements:
    command = [str(BUILD_DIRECTORY / "bench" / "metadata_benchmark"), get_config_option(cluster), *arguments]
    return dict(json.loads(subprocess.check_output(command)))


def compare_variants(variants: Mapping[str, Callable[[], Measurements]]) -> None:
    """Runs the variants alternately and prints the median and range of each measurement."""
    samples = defaultdict(list)
    for _, (variant_name, measure) in itertools.product(range(REPEAT_COUNT), variants.items()):
        for name, value in measure().items():
            samples[name, variant_name].append(value)
    for (name, variant_name), values in sorted(samples.items()):
        print(f"{name:26}{variant_name:34}{statistics.median(values):10.2f}  ({min(values):.2f} to {max(values):.2f})")


def measure_coordinator(cluster: LocalCluster) -> Measurements:
    """Starts a coordinator, and queries 500 segments and then all of them."""
    start_time = time.monotonic()
    with subprocess.Popen([BINARY_PATH, "coordinator", get_config_option(cluster)]) as coordinator:
        try:
            with cluster.connect_client(threads=1) as client:
                try:
                    client.execute("SELECT count(*) FROM wh.facts WHERE column_2 < 500").fetchall()
                except duckdb.Error as error:
                    # The objects are placeholders, so the query ends at the worker's first read.
                    if "CORRUPT_OBJECT" not in str(error):
                        raise
                result = {
                    "coordinator_start_s": time.monotonic() - start_time,
                    "coordinator_start_mib": get_peak_resident_mib(coordinator.pid),
                }
                start_seconds = get_cpu_seconds([coordinator.pid])
                client.execute("SELECT count(column_1) FROM wh.facts").fetchall()  # Reads every segment's entry.
                result["coordinator_scan_cpu_s"] = get_cpu_seconds([coordinator.pid]) - start_seconds
                result["coordinator_scan_mib"] = get_peak_resident_mib(coordinator.pid)
                return result
        finally:
            coordinator.terminate()


def measure_table(cluster: LocalCluster) -> Measurements:
    return run_benchmark(cluster, "measure") | run_benchmark(cluster, "maintain") | measure_coordinator(cluster)


def compare_table_sizes() -> None:
    with run_storage_services() as small, run_storage_services() as large:
        print(run_benchmark(small, "build", "--segments=2500", "--commits=31500"), flush=True)
        print(run_benchmark(large, "build", "--segments=250000", "--commits=3150000"), flush=True)
        compare_variants({"2,500": partial(measure_table, small), "250,000": partial(measure_table, large)})


def measure_pins(cluster: LocalCluster, options: str) -> Measurements:
    etcd_pids = [child.pid for pid in cluster.list_pids("catalog") for child in psutil.Process(pid).children()]
    start_seconds = get_cpu_seconds(etcd_pids)
    result = run_benchmark(cluster, "pins", *options.split())
    result["etcd_cpu_us_per_pin"] = 1e6 * (get_cpu_seconds(etcd_pids) - start_seconds) / result.pop("pin_count")
    return result


def compare_pin_methods() -> None:
    variants = ["--threads=1", "--threads=150", "--threads=150 --batched"]
    variants += [f"{options} --write" for options in variants]
    with run_storage_services() as cluster:
        compare_variants({options: partial(measure_pins, cluster, options) for options in variants})


if __name__ == "__main__":
    benchmarks = {"scale": compare_table_sizes, "pins": compare_pin_methods}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    benchmarks[parser.parse_args().benchmark]()
