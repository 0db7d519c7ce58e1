"""Prints each query's mean cost in the phase `costs` on a slice, and its projection to 60 TB."""

import argparse
import functools
from pathlib import Path
from statistics import fmean

from bench.dense import roofline
from bench.dense.dataset import DenseDataset
from bench.freight.workload import list_queries
from bench.scale.dataset import RECENT_DAY_COUNT
from bench.scale.hosts import HostsFile
from bench.scale.records import REQUESTS_FILE_SUFFIX, Record, read_records
from bench.workload import Query
from harness.cluster import BUILD_DIRECTORY

Costs = dict[Query, dict[str, float]]


def read_costs(dataset: DenseDataset, requests: list[Record]) -> Costs:
    """Unlike a query's task CPU time, the `usage` of the worker processes includes I/O."""
    get_plan_share = functools.cache(dataset.compute_plan_share)
    costs = {}
    for query in list_queries():
        if answers := [answer for answer in requests if answer["query"] == query.name and "error" not in answer]:
            row_count = fmean(
                roofline.count_matching_rows(
                    query,
                    roofline.count_days(query, answer["date_shift_days"], RECENT_DAY_COUNT),
                    dataset.row_count / RECENT_DAY_COUNT,
                    get_plan_share(0 if query.name == "q08" else answer["analyst"]),
                )
                for answer in answers
            )
            costs[query] = {
                "million_rows": row_count / 1e6,
                "needed_mb": row_count * roofline.get_bytes_per_row(query) / 1e6,
                "task_cpu_ms": fmean(answer["cpu_microseconds"] for answer in answers) / 1000,
            }
            if usages := [answer["usage"] for answer in answers if "usage" in answer]:
                costs[query] |= {name: fmean(usage[name] for usage in usages) for name in usages[0]}
    return costs


def print_costs(costs: Costs, smaller_slice_costs: Costs) -> None:
    """Extends the line through both slices' CPU times. Without a smaller slice, the fixed cost is scaled too."""
    for query, cost in costs.items():
        name = "worker_cpu_ms" if "worker_cpu_ms" in cost else "task_cpu_ms"
        origin = smaller_slice_costs.get(query, {name: 0, "million_rows": 0})
        slope = max(0, (cost[name] - origin[name]) / (cost["million_rows"] - origin["million_rows"] or float("nan")))
        added_row_count = roofline.count_full_scale_rows(query) - 1e6 * cost["million_rows"]
        cost |= {"ns_per_row": slope, "full_scale_core_seconds": cost[name] / 1e3 + slope * added_row_count / 1e9}
    roofline.print_query_table(costs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=Path, help="the hosts file of a run of bench.scale")
    parser.add_argument("record_directory", type=Path, help="holds the output directories of all hosts")
    parser.add_argument(
        "--smaller-slice", nargs=2, type=Path, metavar=("HOSTS", "DIRECTORY"), help="gives the fixed cost"
    )
    options = parser.parse_args()

    def read_slice_costs(hosts_path: Path, record_directory: Path) -> Costs:
        dataset = HostsFile(hosts_path).dataset.create_dataset(BUILD_DIRECTORY / "data")
        assert isinstance(dataset, DenseDataset), f"{hosts_path} has no slice"
        return read_costs(dataset, read_records(record_directory, f"*-costs*{REQUESTS_FILE_SUFFIX}"))

    costs = read_slice_costs(options.hosts, options.record_directory)
    print_costs(costs, read_slice_costs(*options.smaller_slice) if options.smaller_slice else {})


if __name__ == "__main__":
    main()
