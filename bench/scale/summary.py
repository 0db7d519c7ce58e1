"""Reduces the records of one window to figures."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path

from bench.scale.records import PROFILES_FILE_SUFFIX, REQUESTS_FILE_SUFFIX, Record, read_records

# A window is valid if the throughput of its thirds, and each query's share of the completions, are within this.
MAX_DEVIATION = 0.2


def get_latency(record: Record) -> float:
    """Returns seconds from the scheduled arrival. An error or a timeout is a miss, with infinite latency."""
    return math.inf if "error" in record else float(record["end_time"] - record["start_time"])


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    """Returns the value of the nearest rank, or NaN if there is none."""
    sorted_values = sorted(values)
    return sorted_values[max(0, math.ceil(fraction * len(sorted_values)) - 1)] if sorted_values else math.nan


def compute_mean(values: Sequence[float]) -> float:
    return sum(values) / len(values) if values else math.nan


class WindowSummary:
    """Latencies are those of `requests`, which arrived in the window. Throughput is that of `completions`."""

    def __init__(self, window: Record, records: list[Record], profiles: Iterable[Record] = ()) -> None:
        self.window = window
        self.begin_time: float = window["begin_time"]
        self.end_time: float = window["end_time"]
        self.seconds = self.end_time - self.begin_time
        self.is_load = "weights" in window
        self.records = records
        self.requests = [item for item in records if not self.is_load or self.contains_time(item["start_time"])]
        self.completions = [item for item in records if "error" not in item and self.contains_time(item["end_time"])]
        self.profiles = {profile["query_id"]: profile for profile in profiles}

    def contains_time(self, time: float) -> bool:
        return self.begin_time <= time < self.end_time

    def list_requests(self, *classes: str) -> list[Record]:
        return [request for request in self.requests if request["class"] in classes]

    def compute_throughputs(self, part_count: int = 1) -> list[float]:
        """Returns the answers per second in each of `part_count` equal parts of the window."""
        part_seconds = self.seconds / part_count
        counts = Counter(int((item["end_time"] - self.begin_time) / part_seconds) for item in self.completions)
        return [counts[index] / part_seconds for index in range(part_count)]

    def compute_mean_in_flight(self) -> float:
        overlaps = (
            min(item["end_time"], self.end_time) - max(item["start_time"], self.begin_time) for item in self.records
        )
        return float(sum(max(0, overlap) for overlap in overlaps) / self.seconds)

    def list_violations(self) -> list[str]:
        """Returns the reasons for which the window does not count. The weights are by query or by class."""
        thirds = self.compute_throughputs(3)
        violations = ["thirds"] if not min(thirds) or max(thirds) > (1 + MAX_DEVIATION) * min(thirds) else []
        weights = self.window["weights"]
        counts = Counter(item["query"] if item["query"] in weights else item["class"] for item in self.completions)
        total_count = sum(counts[name] for name in weights)
        for name, weight in weights.items():
            expected_count = total_count * weight / sum(weights.values())
            violations += [name] * (abs(counts[name] - expected_count) > MAX_DEVIATION * expected_count)
        return violations


def read_summary(record_directory: Path, window: Record) -> WindowSummary:
    records = read_records(record_directory, f"{window['id']}{REQUESTS_FILE_SUFFIX}")
    return WindowSummary(window, records, read_records(record_directory, f"{window['id']}{PROFILES_FILE_SUFFIX}"))
