"""Runs the dense freight benchmark on one machine. The loaded cluster is kept in --data-directory for later runs."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import psutil

from bench.dense.costs import print_costs, read_costs
from bench.dense.dataset import DenseDataset
from bench.dense.page_cache import evict_files, evict_files_repeatedly
from bench.load_generator import Response
from bench.scale.check import AnswerChecker
from bench.scale.options import create_argument_parser, create_dataset
from bench.scale.records import append_record, read_records
from bench.scale.session import RecordingSession
from bench.scale.write import COMMITS_FILE_NAME
from bench.testbed import get_cpu_seconds, raise_on_sigterm, report_duration, wait_for_idle_cluster
from bench.traffic_mix import TrafficMix
from harness.cluster import LocalCluster, run_cluster

# The default limits of a worker with 4 GiB. The memory cache shrinks with a worker's rows, from the 1/64 slice's.
WORKER_MEMORY_BYTES = 3 << 30
CACHE_BYTES_PER_ROW = 0.4 * WORKER_MEMORY_BYTES / 207e6
MIN_PLAN_DAY_COUNT = 122
WARM_UP_PHASE, SERIAL_PHASE, PEAK_PHASE, SAMPLE_PHASE = range(4)


class DenseBenchmark:
    def __init__(self, options: argparse.Namespace, dataset: DenseDataset, cluster: LocalCluster) -> None:
        self._options = options
        self._dataset = dataset
        self._cluster = cluster
        self._worker_directories = list(cluster.data_directory.glob("worker-*/data"))
        self.record_directory = cluster.data_directory / "records"
        self.record_directory.mkdir(exist_ok=True)
        for path in self.record_directory.iterdir():
            if path.name != COMMITS_FILE_NAME:
                path.unlink()

    def load_tables(self) -> None:
        marker_path = self._cluster.data_directory / "loaded"
        if not marker_path.exists():
            arguments = ["--arrival-order", "--load-row-count=8000000"] * self._options.arrival_order
            subprocess.run(self._get_command("load", "--load-row-count=32000000", *arguments), check=True)
            marker_path.touch()

    def warm_caches(self) -> None:
        subprocess.run([sys.executable, "-m", "bench.dense.warm"], check=True)
        self.run_serially(WARM_UP_PHASE, self._options.warm_up_count)
        if self._options.views:
            print(self._cluster.run_command("materialized-view", "suggest", "--apply").stdout)
            wait_for_idle_cluster(self._cluster, timeout_seconds=3600)
            self.run_serially(WARM_UP_PHASE, self._options.warm_up_count)
        wait_for_idle_cluster(self._cluster, timeout_seconds=3600)

    def run_serially(self, phase_index: int, request_count: int) -> None:
        """Runs one query at a time, so that the workers' counters can be attributed to it."""
        # Equally active sessions give means over many plans. Each phase has its own plans and literals.
        sessions = range(1000 * (phase_index + 1), 1000 * (phase_index + 1) + self._options.session_count)
        arrivals = TrafficMix(self._dataset, sessions.stop, sessions, phase_index).draw_arrivals(request_count)
        record_path = self.record_directory / f"{phase_index}.requests.jsonl"
        session = RecordingSession(0, self._cluster.endpoint, self._cluster.token, record_path)
        for arrival in arrivals:
            evict_files(self._worker_directories)
            start_counters = self._read_counters()
            session.run_request(Response(arrival, time.monotonic()))
            counters = {name: value - start_counters[name] for name, value in self._read_counters().items()}
            usage = {"query": arrival.request.query.name, "counters": counters}
            append_record(self.record_directory / f"{phase_index}.usage.jsonl", usage)

    def run_writer_alone(self) -> None:
        with run_in_background(self._get_command("write", self.record_directory)):
            time.sleep(self._options.unloaded_duration)

    def print_commit_latency(self, name: str, start_time: float) -> None:
        commits = read_records(self.record_directory, COMMITS_FILE_NAME)
        if seconds := [item["end_time"] - item["start_time"] for item in commits if item["start_time"] >= start_time]:
            p50, p99 = np.quantile(seconds, [0.5, 0.99], method="inverted_cdf")
            print(f"{name}: commit_count={len(seconds)} p50_seconds={p50:.2f} p99_seconds={p99:.2f}", flush=True)

    def run_peak(self) -> None:
        options = self._options
        arguments = [f"--session-count={options.session_count}", f"--concurrency={options.concurrency}"]
        arguments += [f"--duration={options.duration}", f"--queries={options.queries}", "--cycle-requests"]
        with (
            evict_files_repeatedly(self._worker_directories),
            run_in_background(self._get_command("write", self.record_directory)),
            run_in_background(get_module_command("monitor", self._cluster.data_directory, self.record_directory)),
        ):
            subprocess.run(self._get_command("client", self.record_directory, PEAK_PHASE, *arguments), check=True)
        subprocess.run(get_module_command("report", self.record_directory, PEAK_PHASE), check=True)

    def check_answers(self) -> None:
        arguments = ["--mode=each-query", "--session-count=1", "--concurrency=1", "--duration=3600"]
        subprocess.run(self._get_command("client", self.record_directory, SAMPLE_PHASE, *arguments), check=True)
        AnswerChecker(self._dataset, self.record_directory, self._options.scenario_count).run_checks()

    def _read_counters(self) -> dict[str, float]:
        counters = [psutil.Process(pid).io_counters() for pid in self._cluster.list_pids("worker")]
        return {
            "worker_cpu_ms": 1000 * get_cpu_seconds(self._cluster.list_pids("worker")),
            "coordinator_cpu_ms": 1000 * get_cpu_seconds(self._cluster.list_pids("coordinator")),
            "disk_mb": sum(item.read_bytes for item in counters) / 1e6,
            "read_calls": sum(item.read_count for item in counters),
        }

    def _get_command(self, module_name: str, *arguments: object) -> list[str]:
        names = ("slice", "seed", "data_directory", "plan_day_count")
        dataset_arguments = [f"--{name.replace('_', '-')}={vars(self._options)[name]}" for name in names]
        dataset_arguments += ["--full-rate"] * self._options.full_rate
        return get_module_command(module_name, *dataset_arguments, *arguments)


def get_module_command(module_name: str, *arguments: object) -> list[str]:
    return [sys.executable, "-m", f"bench.scale.{module_name}", *map(str, arguments)]


@contextmanager
def run_in_background(command: list[str]) -> Iterator[None]:
    with subprocess.Popen(command) as process:
        try:
            yield
            if process.poll() is not None:
                raise RuntimeError(f"{command} exited early with status {process.returncode}")
        finally:
            process.terminate()


def parse_options() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--workers", type=int, default=2, help="worker processes of one thread")
    parser.add_argument("--cache-factor", type=float, default=1, help="memory cache per row, relative to 60 TB's")
    parser.add_argument("--arrival-order", action="store_true", help="load segments that each span all routes")
    parser.add_argument("--settings", type=Path, help="passed to `splitplan cluster up`")
    parser.add_argument("--reload", action="store_true", help="delete the kept cluster, with its views and commits")
    parser.add_argument("--views", action="store_true", help="apply the views that are suggested after the warm-up")
    parser.add_argument("--queries", default="", metavar="REGEX", help="run only the queries whose names match")
    parser.add_argument("--session-count", type=int, default=400, help="sessions, each with its own plan")
    parser.add_argument("--warm-up-count", type=int, default=100, help="requests before the measurements")
    parser.add_argument("--request-count", type=int, default=1000, help="requests that run one at a time")
    parser.add_argument("--duration", type=float, default=120, help="seconds of peak traffic beside the writer")
    parser.add_argument("--unloaded-duration", type=float, default=0, help="seconds of the writer alone after the peak")
    parser.add_argument("--concurrency", type=int, default=150, help="queries in flight at peak")
    parser.add_argument("--skip-check", action="store_true", help="do not check the answers")
    parser.set_defaults(plan_day_count=MIN_PLAN_DAY_COUNT)
    options = parser.parse_args()
    if options.slice is None:
        parser.error("this benchmark takes --slice, not --row-count")
    return options


def main() -> None:
    raise_on_sigterm()
    options = parse_options()
    dataset = create_dataset(options)
    assert isinstance(dataset, DenseDataset)
    dataset.query_name_pattern = options.queries
    cache_bytes = int(options.cache_factor * CACHE_BYTES_PER_ROW * dataset.row_count / options.workers)
    print(f"slice=1/{options.slice} row_count={dataset.row_count} worker_cache_mib={cache_bytes >> 20}", flush=True)
    arguments = [f"--workers={options.workers}", "--worker-threads=1", f"--worker-cache-memory={cache_bytes}"]
    arguments += [f"--worker-memory={int(0.6 * WORKER_MEMORY_BYTES) + cache_bytes}", "--retention=600"]
    arguments += [f"--settings={options.settings}"] * bool(options.settings)
    directory = dataset.directory / "cluster"
    if options.reload:
        shutil.rmtree(directory, ignore_errors=True)
    with run_cluster(directory, *arguments) as cluster:
        os.environ.update(cluster.get_environment(), XDG_CACHE_HOME=str(directory / "client-cache"))
        benchmark = DenseBenchmark(options, dataset, cluster)
        benchmark.load_tables()
        with report_duration("Warm the caches"):
            benchmark.warm_caches()
        if options.request_count:
            benchmark.run_serially(SERIAL_PHASE, options.request_count)
            print_costs(read_costs(dataset, benchmark.record_directory, SERIAL_PHASE), {})
        for name, duration, run_phase in (
            ("peak", options.duration, benchmark.run_peak),
            ("unloaded", options.unloaded_duration, benchmark.run_writer_alone),
        ):
            if duration:
                start_time = time.time()
                run_phase()
                benchmark.print_commit_latency(name, start_time)
        if not options.skip_check:
            benchmark.check_answers()
    records = read_records(benchmark.record_directory, "*.requests.jsonl")
    if errors := [record["error"] for record in records if "error" in record]:
        sys.exit(f"{len(errors)} of {len(records)} requests failed; the first error was {errors[0]!r}")


if __name__ == "__main__":
    main()
