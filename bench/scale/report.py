"""Prints the figures of a run as Markdown, from the output directories of all hosts."""

import math
from collections import Counter, defaultdict
from pathlib import Path

from bench.dense import roofline
from bench.dense.costs import print_costs, read_costs
from bench.dense.dataset import DenseDataset
from bench.scale.hosts import HostsFile
from bench.scale.markdown import format_cell, print_columns, print_table
from bench.scale.records import (
    CHECKS_FILE_NAME,
    COMMITS_FILE_NAME,
    LOADS_FILE_NAME,
    STEPS_FILE_NAME,
    VIEWS_FILE_NAME,
    WINDOWS_FILE_NAME,
    Record,
    read_records,
)
from bench.scale.summary import WindowSummary, compute_mean, compute_quantile, get_latency, read_summary
from bench.scale.tails import summarize_tails
from bench.scale.timeline import summarize_timeline
from bench.scale.usage import HostUsage

MAX_COLUMN_COUNT = 5
TIMELINE_PART_COUNT = 10
FIRST_ANSWER_COUNT = 100
ERROR_KEY_LENGTH = 40
SLOWEST_LOADER_COUNT = 3


def compute_percentiles(records: list[Record]) -> tuple[float, float]:
    """Returns the p50 and the p99 of the latency."""
    latencies = list(map(get_latency, records))
    return compute_quantile(latencies, 0.5), compute_quantile(latencies, 0.99)


def compute_finish_times(start_time: float, end_times: list[float]) -> tuple[float, ...]:
    return tuple(compute_quantile(end_times, fraction) - start_time for fraction in (0.5, 0.9, 1))


def summarize_requests(requests: list[Record]) -> dict[str, object]:
    answers = [request for request in requests if "error" not in request]
    return {
        "Requests, failed": (len(requests), len(requests) - len(answers)),
        "p50, p99, s": compute_percentiles(requests),
        "Task CPU time, s": compute_mean([answer["cpu_microseconds"] / 1e6 for answer in answers]),
        "With a retry, a cache miss": tuple(
            sum(answer[name] > 0 for answer in answers) for name in ("retry_count", "cache_miss_count")
        ),
        "kB up, down": tuple(
            compute_mean([answer[name] / 1000 for answer in answers]) for name in ("bytes_uploaded", "bytes_downloaded")
        ),
    }


class Report:
    """Omits the windows before the one numbered `first_window`, and with them the loading."""

    def __init__(self, hosts_file: HostsFile, record_directory: Path, data_directory: Path, first_window: int) -> None:
        self._hosts_file = hosts_file
        self._directory = record_directory
        self._dataset = hosts_file.dataset.create_dataset(data_directory)
        self._usage = HostUsage(hosts_file, record_directory)
        self._commits = read_records(record_directory, COMMITS_FILE_NAME)
        self._windows = read_records(record_directory, WINDOWS_FILE_NAME)
        self._first_window = first_window
        self._summaries = [read_summary(record_directory, window) for window in self._windows[first_window:]]

    def print_report(self) -> None:
        self._print_header()
        loads = [summary for summary in self._summaries if summary.is_load]
        for index in range(0, len(loads), MAX_COLUMN_COUNT):
            summaries = loads[index : index + MAX_COLUMN_COUNT]
            print_columns("Window", {summary.window["id"]: self._summarize_load(summary) for summary in summaries})
        self._print_capacities()
        others = [summary for summary in self._summaries if not summary.is_load]
        print_table("Window", {summary.window["id"]: self._summarize_other(summary) for summary in others})
        if not self._first_window:
            self._print_loading()
        for summary in self._summaries:
            if summary.requests:
                self._print_details(summary)

    def _print_header(self) -> None:
        roles = Counter(role for roles in self._hosts_file.roles.values() for role in roles)
        print(f"# {self._dataset.row_count:,} shipments\n\n{self._hosts_file.dataset}.")
        print(f"Hosts by role, on {self._usage.machine_count} machines: {dict(roles)}.")
        print(f"Settings: {self._hosts_file.settings or 'default'}.")
        print(f"Version: {', '.join(dict.fromkeys(summary.window['version'] for summary in self._summaries))}.")
        checks = read_records(self._directory, CHECKS_FILE_NAME)
        if checks and all(summary.window["id"] in checks[-1]["window_ids"] for summary in self._summaries):
            text = (
                "All {check_freshness:,} answers were fresh. The {check_totals:,} freight answers that have a total "
                "and the {check_results:,} compared whole were right, as were the {check_adhoc_results:,} of "
                "{adhoc_answer_count:,} ad hoc answers that were compared."
            )
            print(text.format(**checks[-1]))
        else:
            print("**The answers have not been checked.**")
        print("A failed request has infinite latency, which is printed as `miss`.\n")

    def _summarize_load(self, summary: WindowSummary) -> dict[str, object]:
        window, requests = summary.window, summary.requests
        violations = summary.list_violations()
        cells: dict[str, object] = {
            "Load": f"{window['concurrency']} in flight"
            if window["concurrency"]
            else f"{window['arrival_rate']:g} per second",
            "Seconds since the first query; window": (
                summary.begin_time - self._windows[0]["start_time"],
                summary.seconds,
            ),
            "**Queries per second**": summary.compute_throughputs()[0],
            "In thirds": tuple(summary.compute_throughputs(3)),
            "Valid": f"**No**: {', '.join(violations)}" if violations else "Yes",
            "Mean in flight": summary.compute_mean_in_flight(),
            "Requests, failed, with a retry": (
                len(requests),
                sum("error" in request for request in requests),
                sum(request.get("retry_count", 0) > 0 for request in requests),
            ),
            "Seconds from the window's end to its last request's": max(
                [0.0, *(request["end_time"] - summary.end_time for request in requests)]
            ),
            "Longest delay of the load generator, s": window["max_send_delay_seconds"],
            "Socket traffic up, down, Mbit/s": tuple(
                sum(item["socket_bytes"][index] for item in summary.completions) / summary.seconds / 125_000
                for index in (0, 1)
            ),
            "Commit p50, p99, s": self._compute_commit_percentiles(summary),
        }
        for class_name in sorted({request["class"] for request in requests}, reverse=True):
            cells[f"**{class_name.capitalize()} p50, p99, s**"] = compute_percentiles(summary.list_requests(class_name))
        if "half" not in window and isinstance(self._dataset, DenseDataset) and self._usage.count_worker_cores():
            floors = roofline.compute_mix_floors(window["weights"], self._dataset.row_count)
            limits = tuple(self._usage.count_worker_cores() / floor if floor else math.nan for floor in floors)
            cells["Limit without views by CPU, by disks, per second"] = limits
        end_times = sorted(record["end_time"] for record in summary.records if "error" not in record)
        first_time = min(end_times[FIRST_ANSWER_COUNT - 1 :], default=math.inf)
        cells[f"Seconds to {FIRST_ANSWER_COUNT} answers"] = first_time - window["start_time"]
        if window["start_time"] == window["begin_time"]:
            cells |= self._summarize_start(summary)
        return cells

    def _summarize_start(self, summary: WindowSummary) -> dict[str, object]:
        """The warm throughput is that of the last peak window."""
        throughputs = summary.compute_throughputs(TIMELINE_PART_COUNT)
        cells: dict[str, object] = {"Queries per second in tenths": tuple(throughputs)}
        if peaks := [item for item in self._summaries if item.window["name"] == "peak"]:
            warm_throughput = peaks[-1].compute_throughputs()[0]
            indexes = (index for index, value in enumerate(throughputs, 1) if value >= warm_throughput / 2)
            cells["Seconds to half of the peak's throughput"] = (
                next(indexes, math.inf) * summary.seconds / TIMELINE_PART_COUNT
            )
        return cells

    def _summarize_other(self, summary: WindowSummary) -> dict[str, object]:
        cells: dict[str, object] = {"Seconds": summary.seconds}
        if summary.requests:
            cells |= summarize_requests(summary.requests)
        cells["Commit p50, p99, s"] = self._compute_commit_percentiles(summary)
        if times := summary.window.get("concurrent_commits"):
            cells["Commit p50, p99, s"] = compute_percentiles(
                [{"start_time": start, "end_time": end} for start, end in times]
            )
            cells["Commits per second"] = len(times) / (max(end for _, end in times) - min(start for start, _ in times))
        return cells

    def _compute_commit_percentiles(self, summary: WindowSummary) -> tuple[float, float]:
        return compute_percentiles([commit for commit in self._commits if summary.contains_time(commit["start_time"])])

    def _print_capacities(self) -> None:
        rates: dict[str, dict[bool, list[float]]] = defaultdict(lambda: {True: [], False: []})
        for window in (summary.window for summary in self._summaries if "half" in summary.window):
            rates[f"{window['half']} {window['label']}"][window["is_sustained"]].append(float(window["arrival_rate"]))
        rows = {
            name: {
                "Highest rate within the p99 limits": max(outcomes[True], default=math.nan),
                "Lowest rate beyond them": min(outcomes[False], default=math.nan),
            }
            for name, outcomes in rates.items()
        }
        print_table("Ad hoc capacity, per second", rows)

    def _print_loading(self) -> None:
        """A host's first record of a step is that of the new cluster."""
        print("## Starting and loading\n")
        first_steps: dict[str, dict[str, Record]] = defaultdict(dict)
        for record in read_records(self._directory, STEPS_FILE_NAME):
            first_steps[record["step"]].setdefault(record["host"], record)
        loads = read_records(self._directory, LOADS_FILE_NAME)
        loads_by_host = defaultdict(list)
        for load in loads:
            loads_by_host[load["host"]].append(load)
        intervals = {
            step: [(item["start_time"], item["end_time"]) for item in hosts.values()]
            for step, hosts in first_steps.items()
        }
        if loads:
            intervals["load"] = [
                (min(load["start_time"] for load in host_loads), max(load["end_time"] for load in host_loads))
                for host_loads in loads_by_host.values()
            ]
        rows = {
            step: {
                "Hosts": len(times),
                "Half, 90% and the last had finished, s": compute_finish_times(
                    min(times)[0], [end for _, end in times]
                ),
            }
            for step, times in intervals.items()
        }
        print_table("Step", rows)
        if loads:
            self._print_loaders(loads_by_host, min(intervals["load"])[0])

    def _print_loaders(self, loads_by_host: dict[str, list[Record]], start_time: float) -> None:
        end_times = {name: max(load["end_time"] for load in loads) for name, loads in loads_by_host.items()}
        names = sorted(end_times, key=lambda name: end_times[name], reverse=True)
        selected_names = {f"{name} (median)": name for name in names[len(names) // 2 :][:1]}
        rows = {}
        for title, name in (selected_names | {name: name for name in names[:SLOWEST_LOADER_COUNT]}).items():
            loads = loads_by_host[name]
            shares = self._usage.compute_host_shares(name, start_time, end_times[name])
            rows[title] = {
                "Finished, s": end_times[name] - start_time,
                "Loads, million rows": (len(loads), sum(load["row_count"] for load in loads) / 1e6),
                "Generating, loading, s": (
                    float(sum(load["generated_time"] - load["start_time"] for load in loads)),
                    float(sum(load["end_time"] - load["generated_time"] for load in loads)),
                ),
                "Retries": sum(load["attempt_count"] - 1 for load in loads),
                "Stolen, idle, %": (shares.get("steal", math.nan), shares.get("idle", math.nan)),
            }
        print_table("The last loaders", rows)
        end_time = compute_quantile(end_times.values(), 0.9)
        print_table("Until 90% of the loaders had finished", self._usage.summarize_interval(start_time, end_time))

    def _print_details(self, summary: WindowSummary) -> None:
        print(f"## {summary.window['id']}\n")
        groups = defaultdict(list)
        for request in sorted(summary.requests, key=lambda request: request["query"]):
            groups[f"{request['query']}, {request['class']}"].append(request)
        print_table("Query", {name: summarize_requests(requests) for name, requests in groups.items()})
        print_columns("Mean ms", summarize_tails(summary))
        if summary.is_load:
            print_table(
                "Means per host or process", self._usage.summarize_interval(summary.begin_time, summary.end_time)
            )
            view_samples = read_records(self._directory, VIEWS_FILE_NAME)
            print_table("Seconds since the load began", summarize_timeline(summary, view_samples))
        errors = defaultdict(list)
        for request in summary.requests:
            if "error" in request:
                errors[request["error"][:ERROR_KEY_LENGTH]].append(request["error"])
        print_table("Error", {format_cell(texts[0]): {"Requests": len(texts)} for texts in errors.values()})
        if summary.window["name"] == "costs" and isinstance(self._dataset, DenseDataset):
            print("```")
            print_costs(read_costs(self._dataset, summary.requests), {})
            print("```\n")
