"""Records the views' coverage during a run, and reduces a load to figures for each interval since its start."""

import json
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from bench.scale.commands import run_unparsed
from bench.scale.records import VIEWS_FILE_NAME, Record, append_record
from bench.scale.summary import WindowSummary, compute_quantile, get_latency

INTERVAL_SECONDS = 30
POLL_SECONDS = 10


@contextmanager
def record_view_coverage(output_directory: Path) -> Iterator[None]:
    """Appends each view's share of its table's rows every POLL_SECONDS. A poll that fails leaves a gap."""
    stop_event = threading.Event()

    def poll_views() -> None:
        while not stop_event.wait(POLL_SECONDS):
            with suppress(subprocess.CalledProcessError):
                coverage = {
                    view["name"]: int(view.get("covered_row_count", 0)) / max(1, int(view.get("table_row_count", 0)))
                    for view in json.loads(run_unparsed("materialized-view", "list"))
                }
                append_record(output_directory / VIEWS_FILE_NAME, {"time": time.time(), "coverage": coverage})

    thread = threading.Thread(target=poll_views)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def summarize_timeline(summary: WindowSummary, view_samples: list[Record]) -> dict[str, dict[str, object]]:
    """Returns a row for each interval up to the window's end. Latencies are those of the interval's arrivals."""
    start_time = summary.window["start_time"]

    def get_interval_index(time: float) -> int:
        return int((time - start_time) // INTERVAL_SECONDS)

    arrivals = defaultdict(list)
    for record in summary.records:
        arrivals[get_interval_index(record["start_time"])].append(record)
    answer_counts = Counter(get_interval_index(item["end_time"]) for item in summary.records if "error" not in item)
    coverages = {get_interval_index(sample["time"]): sample["coverage"] for sample in view_samples}
    rows = {}
    for index in range(round(summary.end_time - start_time) // INTERVAL_SECONDS):
        cells: dict[str, object] = {"Queries per second": answer_counts[index] / INTERVAL_SECONDS}
        for class_name in sorted({record["class"] for record in arrivals[index]}, reverse=True):
            latencies = [get_latency(record) for record in arrivals[index] if record["class"] == class_name]
            percentiles = compute_quantile(latencies, 0.5), compute_quantile(latencies, 0.99)
            cells[f"{class_name.capitalize()} p50, p99, s"] = percentiles
        cells["Failed"] = sum("error" in record for record in arrivals[index])
        cells["Coverage of each view, %"] = tuple(round(100 * share) for share in coverages.get(index, {}).values())
        rows[f"{index * INTERVAL_SECONDS} to {(index + 1) * INTERVAL_SECONDS}"] = cells
    return rows
