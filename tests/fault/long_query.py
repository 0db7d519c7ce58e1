"""Runs one long query while its table is rewritten, workers are killed and the recorder's clients run."""

import argparse
import itertools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from fault.checker import print_report
from fault.clients import RecordingOptions
from fault.injector import Fault
from fault.recorder import record_history
from fault.runner import inject_fault
from fault.testbed import start_testbed
from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, get_last_query, wait_until
from harness.results import assert_results_equal, fetch_result

PARTITION_COUNT = 120
ROW_COUNT = 2_400_000
KILL_INTERVAL_SECONDS = 30
MIN_TASK_COUNT = 30


def format_rows_query(begin: int, end: int) -> str:
    return (
        f"SELECT range AS id, range % {PARTITION_COUNT} AS part, md5(range::TEXT) AS label FROM range({begin}, {end})"
    )


def format_query(table: str, text_length: int) -> str:
    """The filter is always true, and its cost is quadratic in `text_length`."""
    distance = f"levenshtein(rpad(label, {text_length}, label), rpad('', {text_length}, reverse(label)))"
    return f"SELECT part, count(*), sum(hash(id, label)) FROM {table} WHERE {distance} >= 0 GROUP BY ALL ORDER BY ALL"


def run_long_query(options: RecordingOptions, hosts, text_length: int) -> dict[str, object]:
    coordinator = next(host for host in hosts if host.role == "coordinator")
    for begin in (0, ROW_COUNT // 2):
        rows_query = format_rows_query(begin, begin + ROW_COUNT // 2)
        coordinator.load_query("items", rows_query, "--create", "--partition-by", "part", "--threads", 2)
    segment_keys = {url.split("/", 3)[3] for url in coordinator.run_command("files", "items").stdout.split()}
    expected_result = fetch_result(connect_plain_duckdb(), format_query(f"({format_rows_query(0, ROW_COUNT)})", 1))

    with coordinator.connect_client() as client, ThreadPoolExecutor(1) as executor:
        sql = format_query("wh.items", text_length)
        monitor = client.cursor()
        start_time = time.monotonic()
        query = executor.submit(fetch_result, client, sql)
        wait_until(lambda: monitor.execute(f"FROM splitplan_queries() WHERE task_count >= {MIN_TASK_COUNT}").fetchall())
        coordinator.run_command("compact", "items")
        for kill_index in itertools.count():
            rows_query = format_rows_query(kill_index, kill_index + 1)
            coordinator.load_query("items", rows_query, "--replace-where", f"part = {PARTITION_COUNT - 1 - kill_index}")
            if wait([query], KILL_INTERVAL_SECONDS).done:
                break
            inject_fault(options, hosts, Fault("erase_disk", "worker", (), duration_seconds=1, seed=kill_index))
        elapsed_seconds = time.monotonic() - start_time
        assert_results_equal(query.result(), expected_result)
        statistics = get_last_query(client)
    assert statistics["task_count"] >= MIN_TASK_COUNT
    wait_until(lambda: segment_keys.isdisjoint(Bucket(coordinator).list_keys()))
    return {
        **{name: statistics[name] for name in ("task_count", "retry_count")},
        "query_seconds": round(elapsed_seconds),
        "kill_count": kill_index,
        "reclaimed_segment_count": len(segment_keys),
        "reclamation_seconds": round(time.monotonic() - start_time - elapsed_seconds),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives history.jsonl and logs/")
    parser.add_argument("--text-length", type=int, default=620, help="the query's duration grows with its square")
    arguments = parser.parse_args()
    hosts = start_testbed(arguments.output_directory.resolve() / "logs")
    options = RecordingOptions(arguments.output_directory / "history.jsonl", "fault", writer_count=1, reader_count=1)
    with record_history(options):
        print(json.dumps(run_long_query(options, hosts, arguments.text_length)))
    return print_report(options.history_path)


if __name__ == "__main__":
    sys.exit(main())
