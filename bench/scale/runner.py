"""Runs windows of traffic in step with the other hosts that generate the load, and records them."""

import random
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass

from bench.scale.client import Client
from bench.scale.commands import run_unparsed
from bench.scale.hosts import Host
from bench.scale.profiles import fetch_profiles
from bench.scale.records import (
    PROFILES_FILE_SUFFIX,
    REQUESTS_FILE_SUFFIX,
    WINDOWS_FILE_NAME,
    Record,
    append_record,
    create_compressed_file,
    read_records,
)
from bench.scale.rendezvous import Rendezvous
from bench.scale.session import SessionArrival
from bench.scale.window import Load, WindowTimes
from harness.metrics import fetch_metrics

START_DELAY_SECONDS = 0.5
USAGE_METRICS = {
    "worker_cpu_ms": ("process_cpu_seconds_total", 1000),
    "disk_mb": ("splitplan_disk_cache_read_bytes_total", 1e-6),
}


@dataclass
class Window:
    id: str
    stream_index: int  # Differs for each window and client, so that they draw different requests and new analysts.
    fields: Record  # The leader's become the window's record.
    write_record: Callable[[Record], None]


class Runner:
    """Every client host and the writer's host, which leads, must make the same calls in the same order."""

    def __init__(self, host: Host, client: Client | None, rendezvous: Rendezvous, label: str) -> None:
        self.client = client
        self.rendezvous = rendezvous
        self.is_leader = host.has_role("writer")
        self._host = host
        self._label = label

    @contextmanager
    def record_window(self, name: str, **fields: object) -> Iterator[Window]:
        """Unless the caller sets them, the window's times are those of the `with` block on the slowest host."""
        directory = self._host.output_directory
        ordinal = self.rendezvous.gather_values(len(read_records(directory, WINDOWS_FILE_NAME)))[0]
        window_id = f"{ordinal:02}-{name}{'-' * bool(self._label)}{self._label}"
        client_count = len(self._host.hosts_file.list_hosts("client"))
        stream_index = 1 + ordinal * client_count + (self.client.index if self.client else 0)
        start_time = time.time()
        if self.is_leader:
            print(f"{time.strftime('%H:%M:%S')} {window_id}", flush=True)
        with create_compressed_file(directory / f"{window_id}{REQUESTS_FILE_SUFFIX}") as write_record:
            window = Window(window_id, stream_index, dict(fields), write_record)
            yield window
        self.rendezvous.gather_values()
        if self.is_leader:
            times = {"start_time": start_time, "begin_time": start_time, "end_time": time.time()}
            identity = {
                "id": window_id,
                "name": name,
                "label": self._label,
                "version": run_unparsed("--version").strip(),
            }
            append_record(directory / WINDOWS_FILE_NAME, identity | times | window.fields)

    def run_load(
        self,
        window: Window,
        load: Load,
        ramp_up_seconds: float,
        duration_seconds: float,
        draw_batch: Callable[[], list[SessionArrival]],
        extra_arrivals: Sequence[SessionArrival] = (),
    ) -> list[Record]:
        """Returns the records of this host's requests that arrived in the window, without their results."""
        records, send_delay_seconds = [], 0.0

        def write_record(record: Record) -> None:
            window.write_record(record)
            if begin_time <= record["start_time"] < end_time:
                records.append({name: value for name, value in record.items() if name != "result"})

        with ExitStack() as stack:
            arrivals = stack.enter_context(self.client.prefetch_arrivals(draw_batch)) if self.client else None
            start_time = max(self.rendezvous.gather_values(time.time())) + START_DELAY_SECONDS
            begin_time = start_time + ramp_up_seconds
            end_time = begin_time + duration_seconds
            if self.is_leader:
                stack.enter_context(self._export_profiles(window, begin_time, end_time))
            if self.client and arrivals:
                offset = time.monotonic() - time.time()
                times = WindowTimes(start_time + offset, begin_time + offset, end_time + offset)
                gap_generator = random.Random(f"{self._host.hosts_file.dataset.seed}-{window.stream_index}")
                send_delay_seconds = self.client.run_load(
                    load, times, arrivals, extra_arrivals, gap_generator, self.rendezvous.gather_values, write_record
                )
            else:
                self.rendezvous.gather_values()
        window.fields |= asdict(load) | {"start_time": start_time, "begin_time": begin_time, "end_time": end_time}
        window.fields["max_send_delay_seconds"] = max(self.rendezvous.gather_values(send_delay_seconds))
        return records

    def run_serially(self, window: Window, arrivals: Iterable[SessionArrival], measures_workers: bool = False) -> None:
        """With `measures_workers`, adds to each record what the worker processes used meanwhile, I/O included."""
        assert self.client
        for arrival in arrivals:
            start_usage = self._fetch_worker_usage() if measures_workers else {}
            record = self.client.run_request(arrival, time.monotonic())
            if start_usage:
                record["usage"] = {
                    name: value - start_usage[name] for name, value in self._fetch_worker_usage().items()
                }
            window.write_record(record)

    @contextmanager
    def _export_profiles(self, window: Window, begin_time: float, end_time: float) -> Iterator[None]:
        """Reads the history at `end_time`, before later queries displace the window's, and again at the exit."""

        def fetch_at_end() -> list[Record]:
            time.sleep(max(0, end_time - time.time()))
            return fetch_profiles(begin_time, end_time)

        early_profiles = ThreadPoolExecutor(1).submit(fetch_at_end)
        yield
        profiles = {item["query_id"]: item for item in fetch_profiles(begin_time, end_time) + early_profiles.result()}
        with create_compressed_file(self._host.output_directory / f"{window.id}{PROFILES_FILE_SUFFIX}") as write_record:
            for profile in profiles.values():
                write_record(profile)

    def _fetch_worker_usage(self) -> dict[str, float]:
        hosts_file = self._host.hosts_file
        addresses = hosts_file.list_addresses(hosts_file.list_hosts("worker"), "worker_metrics")
        with ThreadPoolExecutor(len(addresses) or 1) as executor:
            samples = list(executor.map(fetch_metrics, addresses))
        return {
            name: factor * sum(sample.get(metric, 0) for sample in samples)
            for name, (metric, factor) in USAGE_METRICS.items()
            if samples
        }
