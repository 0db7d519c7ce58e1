"""Prints what each freight query must read at 60 TB without views, and the least time that the hardware needs."""

import re
from dataclasses import dataclass
from datetime import date

from bench.dense.dataset import FULL_DAY_ROW_COUNT, ROUTE_COUNT
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, list_queries
from bench.scale.dataset import RECENT_DAY_COUNT, TABLE_DAY_COUNT
from bench.scale.totals import END_DATE
from bench.workload import Query

PLAN_ROUTE_COUNT = 50_000
# A plan has 200 of the 10,000 routes that carry 50.1% of the rows, and 49,800 of the other 990,000.
MEAN_PLAN_SHARE = 0.501 * 200 / 10_000 + 0.499 * 49_800 / 990_000
PARTITION_DAY_COUNT = 30.4
# Assumed for one core of a worker with 64 cores, 12 memory channels and 4 NVMe drives.
MEMORY_BYTES_PER_SECOND = 6e9
DISK_BYTES_PER_SECOND = 4e8
DISK_READS_PER_SECOND = 50_000


@dataclass(frozen=True)
class QueryModel:
    """The join key and the date range select whole runs of rows, so their columns are not counted."""

    nanoseconds_per_row: float  # From prototypes for q01 and q02; estimated from those for the other queries.
    column_bits: tuple[int, ...]  # The packed width of each column that is read for every matching row.
    output_bits: float = 0  # The mean, per matching row, of the columns that are read only for output rows.


MODELS = {
    "q01": QueryModel(0.5, (21, 20)),
    "q02": QueryModel(1.4, (3, 3, 8, 21)),
    "q03": QueryModel(0.25, (20,)),
    "q04": QueryModel(0.15, (3,), 0.002 * (37 + 144 + 22 + 20)),
    "q05": QueryModel(0, ()),
    "q06": QueryModel(3, (18, 8)),
    "q07": QueryModel(0.25, (20,)),
    "q08": QueryModel(0.5, (22, 21)),
    "q09": QueryModel(3, (37,), 0.02 / MEAN_PLAN_SHARE * (41 + 2 + 20)),
    "q10": QueryModel(1, (9, 20)),
}


def count_days(query: Query, date_shift_days: float, table_day_count: int) -> float:
    """Returns the length of the date range that `query` reads, in a table with the last `table_day_count` days."""
    dates = [date.fromisoformat(text) for text in re.findall(r"DATE '([\d-]+)'", query.template)]
    if len(dates) == 2:
        return (dates[1] - dates[0]).days
    return min((END_DATE - dates[0]).days + date_shift_days, table_day_count) if dates else table_day_count


def count_matching_rows(query: Query, day_count: float, day_row_count: float, plan_share: float) -> float:
    return day_count * day_row_count * (1 if "LEFT JOIN" in query.template else plan_share)


def count_full_scale_rows(query: Query) -> float:
    day_count = count_days(query, MAX_DATE_SHIFT_DAYS / 2, TABLE_DAY_COUNT)
    return count_matching_rows(query, day_count, FULL_DAY_ROW_COUNT, MEAN_PLAN_SHARE)


def get_bytes_per_row(query: Query) -> float:
    model = MODELS[query.name]
    return (sum(model.column_bits) + model.output_bits) / 8


def compute_roofline(query: Query) -> dict[str, float]:
    row_count = count_full_scale_rows(query)
    byte_count = row_count * get_bytes_per_row(query)
    partition_count = count_days(query, MAX_DATE_SHIFT_DAYS / 2, TABLE_DAY_COUNT) / PARTITION_DAY_COUNT + 0.5
    route_count = ROUTE_COUNT if "LEFT JOIN" in query.template else PLAN_ROUTE_COUNT
    read_count = route_count * partition_count * len(MODELS[query.name].column_bits)
    return {
        "billion_rows": row_count / 1e9,
        "gigabytes": byte_count / 1e9,
        "cpu_core_seconds": row_count * MODELS[query.name].nanoseconds_per_row / 1e9,
        "memory_core_seconds": byte_count / MEMORY_BYTES_PER_SECOND,
        "disk_core_seconds": byte_count / DISK_BYTES_PER_SECOND,
        "iops_core_seconds": read_count / DISK_READS_PER_SECOND,
    }


def compute_mix_floors(weights: dict[str, int], slice_row_count: int) -> tuple[float, float]:
    """Returns the least core-seconds of CPU time and of disk bandwidth per query, for these weights by query name."""
    cpu_seconds = disk_seconds = 0.0
    for query in list_queries():
        day_count = count_days(query, MAX_DATE_SHIFT_DAYS / 2, RECENT_DAY_COUNT)
        row_count = count_matching_rows(query, day_count, slice_row_count / RECENT_DAY_COUNT, MEAN_PLAN_SHARE)
        row_count *= weights.get(query.name, 0) / sum(weights.values())
        cpu_seconds += row_count * MODELS[query.name].nanoseconds_per_row / 1e9
        disk_seconds += row_count * get_bytes_per_row(query) / DISK_BYTES_PER_SECOND
    return cpu_seconds, disk_seconds


def print_query_table(rows: dict[Query, dict[str, float]]) -> None:
    """Adds the means of the short queries and of all, weighted by traffic."""
    names = list(next(iter(rows.values())))
    groups = {query.name: [query] for query in rows}
    groups["short except q04"] = [query for query in rows if query.is_short and query.name != "q04"]
    groups["all"] = list(rows)
    print(f"{'query':16}", *(f"{name:>10}" for name in names))
    for label, queries in groups.items():
        if weight := sum(query.weight for query in queries):
            means = {name: sum(query.weight * rows[query][name] for query in queries) / weight for name in names}
            print(f"{label:16}", *(f"{mean:{max(10, len(name))}.2f}" for name, mean in means.items()), flush=True)


if __name__ == "__main__":
    print_query_table({query: compute_roofline(query) for query in list_queries()})
