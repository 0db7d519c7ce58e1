"""Reduces the profiles of a set of requests to where their time went, and why their stages' last workers were last."""

import math
from collections import Counter

from bench.scale.records import Record
from bench.scale.summary import WindowSummary, compute_mean, get_latency

SLOWEST_SHARE = 0.01
# The typical requests are those between these quantiles of the latency.
TYPICAL_QUANTILES = (0.4, 0.6)
LAST_TASK_PARTS = ("dispatch", "queueing", "io", "cpu", "suspension", "delivery")


def summarize_profiles(pairs: list[tuple[Record, Record]]) -> dict[str, object]:
    """Takes requests with their profiles. Times are means per request in ms, summed over its critical stages."""
    profiles = [profile for _, profile in pairs]
    latency_ms = compute_mean([1000 * get_latency(request) for request, _ in pairs])
    cells: dict[str, object] = {"Requests with a profile": len(pairs), "Latency": latency_ms}
    cells["Client and link"] = latency_ms - compute_mean(
        [profile["duration_microseconds"] / 1000 for profile in profiles]
    )
    for name in profiles[0]["critical_path"]:
        values = [profile["critical_path"][name] / 1000 for profile in profiles]
        cells[f"`{name.removesuffix('_microseconds')}`"] = compute_mean(values)
    cells["Which queries"] = format_counts(Counter(request["query"] for request, _ in pairs))
    if tails := [tail for profile in profiles for tail in profile["tails"]]:

        def sum_field(messages: list[Record], name: str) -> float:
            return sum(int(message.get(f"{name}_microseconds", 0)) for message in messages) / 1000 / len(profiles)

        cells["Half, 90% and the last of the workers had finished"] = tuple(
            sum_field(tails, name) for name in ("half", "p90", "last")
        )
        for name in LAST_TASK_PARTS:
            cells[f"The last task's `{name}`"] = sum_field([tail["last_task"] for tail in tails], name)
        cells["CPU time of the median and the last worker"] = tuple(
            sum_field(tails, f"{name}_worker_cpu") for name in ("median", "last")
        )
        cells["Which workers were last"] = format_counts(Counter(tail["last_worker"] for tail in tails))
    return cells


def format_counts(counts: Counter[str]) -> str:
    return "; ".join(f"{name} {100 * count / counts.total():.0f}%" for name, count in counts.most_common(2))


def summarize_tails(summary: WindowSummary) -> dict[str, dict[str, object]]:
    """Returns a column for the typical and one for the slowest answered requests of each class."""
    columns = {}
    for class_name in sorted({request["class"] for request in summary.requests}, reverse=True):
        answers = sorted((item for item in summary.list_requests(class_name) if "error" not in item), key=get_latency)
        low_index, high_index = (fraction * len(answers) for fraction in TYPICAL_QUANTILES)
        selections = {
            "typical": answers[math.floor(low_index) : math.ceil(high_index)],
            "slowest 1%": answers[-math.ceil(SLOWEST_SHARE * len(answers)) :],
        }
        for name, requests in selections.items():
            pairs = [
                (item, summary.profiles[item["query_id"]]) for item in requests if item["query_id"] in summary.profiles
            ]
            if pairs:
                columns[f"{class_name}: {name}"] = summarize_profiles(pairs)
    return columns
