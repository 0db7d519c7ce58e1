"""Plots short-query p99 against the arrival rate, from the output of bench.traffic on standard input."""

import argparse
import json
import sys

from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path")
    output_path = parser.parse_args().output_path
    summaries = [json.loads(line) for line in sys.stdin if line.startswith('{"system"')]
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.add_subplot(yscale="log", xlabel="Arrivals per second", ylabel="Short-query p99 (ms)")
    for system in sorted({summary["system"] for summary in summaries}):
        points = [
            (summary["arrival_rate"], summary["short_p99_ms"])
            for summary in summaries
            if summary["system"] == system and summary["arrival_rate"]
        ]
        axes.plot(*zip(*sorted(points), strict=True), marker="o", label=system)
    axes.set_ylim(bottom=10)
    axes.grid(which="both", alpha=0.3)
    axes.legend()
    figure.savefig(output_path)


if __name__ == "__main__":
    main()
