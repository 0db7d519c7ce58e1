"""Reduces the responses of a traffic round to figures, and the figures of several rounds to a table."""

import itertools
import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

from bench.load_generator import Response

ERROR_LENGTH = 160
TABLE_COLUMNS = (
    "queries_per_second",
    "short_p50_ms",
    "short_p99_ms",
    "long_p50_ms",
    "long_p99_ms",
    "cpu_ms",
    "error_count",
)

Summary = dict[str, Any]


def compute_percentile(values: Sequence[float], fraction: float) -> float:
    return round(sorted(values)[math.ceil(fraction * len(values)) - 1], 1) if values else math.nan


def list_latencies_ms(responses: Iterable[Response]) -> list[float]:
    """A failed request has infinite latency."""
    return [math.inf if response.error else 1000 * (response.end_time - response.start_time) for response in responses]


def omit_ramp_up(responses: list[Response], ramp_up_share: float) -> list[Response]:
    """A closed loop starts with a burst, and its mix of queued queries takes time to reach a steady state."""
    return sorted(responses, key=lambda response: response.start_time)[int(ramp_up_share * len(responses)) :]


def summarize_responses(responses: list[Response], cpu_seconds: float, ramp_up_share: float) -> Summary:
    """Throughput omits failures, and includes the ramp-up and the drain. Latencies omit the ramp-up."""
    duration = max(response.end_time for response in responses) - min(response.start_time for response in responses)
    errors = [f"{item.arrival.request.query.name}: {item.error[:ERROR_LENGTH]}" for item in responses if item.error]
    summary: Summary = {
        "request_count": len(responses),
        "queries_per_second": round((len(responses) - len(errors)) / duration, 1),
        "cpu_ms": round(1000 * cpu_seconds / len(responses), 1),
    }
    for label, is_short, sample in (
        ("short", True, omit_ramp_up(responses, ramp_up_share)),
        ("long", False, omit_ramp_up(responses, ramp_up_share)),
        ("short_with_ramp_up", True, responses),
    ):
        latencies = list_latencies_ms(item for item in sample if item.arrival.request.query.is_short == is_short)
        summary[f"{label}_p50_ms"] = compute_percentile(latencies, 0.5)
        summary[f"{label}_p99_ms"] = compute_percentile(latencies, 0.99)
    return summary | {
        "bytes_up": round(statistics.fmean(response.bytes_uploaded for response in responses)),
        "bytes_down": round(statistics.fmean(response.bytes_downloaded for response in responses)),
        "retry_count": sum(response.retry_count for response in responses),
        "error_count": len(errors),
        "errors": dict(Counter(errors).most_common(3)),
    }


def summarize_queries(responses: list[Response]) -> dict[str, list[float]]:
    """Returns each query's p50 and p99 latency and the median CPU time of its tasks, in milliseconds."""

    def get_query_name(response: Response) -> str:
        return response.arrival.request.query.name

    summary = {}
    for name, group in itertools.groupby(sorted(responses, key=get_query_name), get_query_name):
        query_responses = list(group)
        summary[name] = [compute_percentile(list_latencies_ms(query_responses), fraction) for fraction in (0.5, 0.99)]
        summary[name].append(compute_percentile([response.task_cpu_ms for response in query_responses], 0.5))
    return summary


def summarize_commits(commit_seconds: list[float]) -> Summary:
    latencies = [1000 * seconds for seconds in commit_seconds]
    return {
        "commit_count": len(latencies),
        "commit_p50_ms": compute_percentile(latencies, 0.5),
        "commit_p99_ms": compute_percentile(latencies, 0.99),
    }


def print_table(summaries: list[Summary]) -> None:
    print(f"{'system':<24}{'arrival_rate':>12}", *TABLE_COLUMNS)
    for summary in summaries:
        cells = [f"{summary[name]:>{len(name)}}" for name in TABLE_COLUMNS]
        print(f"{summary['system']:<24}{summary['arrival_rate'] or 'peak':>12}", *cells)
