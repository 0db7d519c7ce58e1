"""Prints the short p99 before and after each fault of a window of bench.scale."""

import argparse
import math
from pathlib import Path

from bench.scale.records import COMMITS_FILE_NAME, REQUESTS_FILE_SUFFIX, Record, read_records

FAULTS_FILE_NAME = "faults.jsonl"  # Each record has a fault's `name` and Unix `time`, and optionally its `end_time`.
WINDOW_SECONDS = 15
BASELINE_SECONDS = 8
LAST_SHORT_QUERY = "q06"


def list_latencies(records: list[Record], start_time: float, end_time: float) -> list[float]:
    """Returns the sorted latencies of the records that overlap the interval. That of a failure is infinite."""
    return sorted(
        math.inf if "error" in record else record["end_time"] - record["start_time"]
        for record in records
        if record["end_time"] > start_time and record["start_time"] < end_time
    ) or [math.nan]


def get_p99(sorted_values: list[float]) -> float:
    return sorted_values[math.ceil(0.99 * len(sorted_values)) - 1]


def print_stall_report(record_directory: Path, window_id: str) -> None:
    requests = read_records(record_directory, f"{window_id}{REQUESTS_FILE_SUFFIX}")
    short_requests = [request for request in requests if request["query"] <= LAST_SHORT_QUERY]
    commits = read_records(record_directory, COMMITS_FILE_NAME)
    print("p99_before p99_after ratio max_after qps_before qps_after errors max_commit fault")
    for fault in read_records(record_directory, FAULTS_FILE_NAME):
        start_time = fault["time"]
        end_time = max(start_time + WINDOW_SECONDS, fault.get("end_time", 0))
        earlier_requests = [request for request in short_requests if request["end_time"] < start_time]
        before = list_latencies(earlier_requests, start_time - BASELINE_SECONDS, start_time)
        after = list_latencies(short_requests, start_time, end_time)
        error_count = list_latencies(requests, start_time, end_time).count(math.inf)
        print(
            f"{get_p99(before):10.2f} {get_p99(after):9.2f} {get_p99(after) / get_p99(before):5.1f} {after[-1]:9.2f}",
            f"{len(before) / BASELINE_SECONDS:10.0f} {len(after) / (end_time - start_time):9.0f} {error_count:6}",
            f"{list_latencies(commits, start_time, end_time)[-1]:10.1f} {fault['name']}",
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path, help=f"holds {FAULTS_FILE_NAME} and the records of all hosts")
    parser.add_argument("window_id", help="such as 03-peak")
    print_stall_report(**vars(parser.parse_args()))
