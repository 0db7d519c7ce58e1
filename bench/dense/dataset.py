"""A scale model of the freight data set at 60 TB, with the same rows per route and day."""

import functools
import itertools
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.freight.dataset import SHIPMENT_FILE_ROWS
from bench.scale.dataset import RECENT_DAY_COUNT, TABLE_DAY_COUNT, ScaleDataset
from bench.workload import TableLayout

FULL_RATE_BATCH_ROW_COUNT = 288_000
FULL_DAY_ROW_COUNT = FULL_RATE_BATCH_ROW_COUNT * 8640
FULL_ROW_COUNT = FULL_DAY_ROW_COUNT * TABLE_DAY_COUNT
ROUTE_COUNT = 1_000_000
MEAN_SLOTS_PER_ROUTE = 64
MIN_SLOT_COUNT = 1 << 16
# The days of the daily plan that q08 can read.
MIN_PLAN_DAY_COUNT = 122
SORTED_RUN_LAYOUT = TableLayout("date_trunc('day', shipped_at)", "route_id")
# The arrival times, in days before the end of the table, at which one sorted run ends and the next begins. They give
# each partition the number of runs that compaction leaves beside the full-rate writer.
LAST_DAY_RUN_AGES = (*(0.62**index for index in range(14)), 0)
LATE_RUN_AGES = (*range(RECENT_DAY_COUNT, 30, -15), *(16 * 0.45**index for index in range(14)), 0)


class DenseDataset(ScaleDataset):
    """Holds all rows of the last 214 days of the routes whose popularity rank is `divisor / 2` modulo `divisor`.

    A batch has 10 s of those routes' rows, or with `is_full_rate` of all routes' rows.
    """

    def __init__(self, parent_directory: Path, divisor: int, seed: int, is_full_rate: bool = False) -> None:
        if not 2 <= divisor <= ROUTE_COUNT:
            raise ValueError(f"the slice's divisor={divisor} must be from 2 to {ROUTE_COUNT}")
        ranks = np.arange(divisor // 2, ROUTE_COUNT, divisor)
        route_shares = np.log((ranks + 101) / (ranks + 100)) / math.log(10001)  # Inverts draw_route_rank.
        share = float(route_shares.sum())
        directory = parent_directory / "full-rate" if is_full_rate else parent_directory
        super().__init__(directory, int(share * FULL_DAY_ROW_COUNT * RECENT_DAY_COUNT), seed)
        self.batch_row_count = math.ceil(FULL_RATE_BATCH_ROW_COUNT * (1 if is_full_rate else share))
        self.first_recent_row = 0
        self._sparse_row_count = self.row_count if is_full_rate else FULL_ROW_COUNT
        slot_count = max(MIN_SLOT_COUNT, MEAN_SLOTS_PER_ROUTE * len(ranks))
        constants = {
            "first_id": FULL_DAY_ROW_COUNT * (TABLE_DAY_COUNT - RECENT_DAY_COUNT),
            "id_stride": f"{FULL_DAY_ROW_COUNT * RECENT_DAY_COUNT / self.row_count}::DOUBLE",
            "sparse_row_count": f"{self._sparse_row_count}::BIGINT",
            "slot_count": slot_count,
        }
        for name, value in constants.items():
            self._connection.execute(f"CREATE MACRO get_{name}() AS {value}")
        self._connection.register("route_shares", {"route_rank": ranks, "share": route_shares / share})
        self._connection.execute(f"""
            CREATE TABLE route_slots AS
            WITH slot_ends AS (
                SELECT rank_to_route_id(route_rank) AS route_id,
                       ({slot_count} * sum(share) OVER (ORDER BY route_id))::INTEGER AS end_slot
                FROM route_shares),
            slot_ranges AS (SELECT *, lag(end_slot, 1, 0) OVER (ORDER BY route_id) AS begin_slot FROM slot_ends)
            SELECT unnest(range(begin_slot, end_slot))::INTEGER AS slot, route_id FROM slot_ranges""")
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())

    def get_shipment_id_limit(self, row_count: int) -> int:
        with self.create_cursor() as cursor:
            return int(cursor.execute(f"SELECT compute_first_id({row_count})").fetchall()[0][0])

    def compute_plan_share(self, analyst: int) -> float:
        """Returns the expected share of the slice's rows whose route is in the plan of `analyst`."""
        plan = f"SELECT route_id FROM generate_route_plan({analyst}::BIGINT, {self.seed})"
        with self.create_cursor() as cursor:
            return float(cursor.execute(f"SELECT avg((route_id IN ({plan}))::INT) FROM route_slots").fetchall()[0][0])

    def select_shipments(self, begin_row: int, end_row: int) -> str:
        middle_row = min(max(begin_row, self._sparse_row_count), end_row)
        slice_rows = self._select_rows(f"FROM range({begin_row}, {middle_row})")
        if middle_row == end_row:
            return slice_rows
        id_range = ", ".join(str(self.get_shipment_id_limit(row)) for row in (middle_row, end_row))
        return f"({slice_rows} UNION ALL FROM generate_shipments({id_range}, {FULL_ROW_COUNT}, {self.seed}))"

    def select_claims(self, begin_row: int, end_row: int) -> str:
        claims = super().select_claims(begin_row, end_row)
        return f"(SELECT * REPLACE (draw_sparse_id(shipment_id, {self.seed}) AS shipment_id) FROM {claims})"

    def select_claimed_shipments(self, begin_row: int, end_row: int) -> str:
        return self._select_rows(f"SELECT shipment_id FROM {super().select_claims(begin_row, end_row)}")

    def select_listed_shipments(self, row_indexes: list[int]) -> str:
        return self._select_rows(f"SELECT DISTINCT unnest({row_indexes}::BIGINT[])")

    def list_sorted_run_loads(self, load_row_count: int) -> list[Callable[[], list[Path]]]:
        """Like list_shipment_loads, but each load has one sorted run of each daily partition that it adds rows to."""
        load_day_count = max(1, load_row_count * RECENT_DAY_COUNT // self.row_count)
        on_time_ages = (*range(RECENT_DAY_COUNT, 1, -load_day_count), *LAST_DAY_RUN_AGES)
        return [
            functools.partial(self._generate_run, *row_range, is_late)
            for is_late, ages in ((True, LATE_RUN_AGES), (False, on_time_ages))
            for row_range in itertools.pairwise(sorted({self.find_row(age) for age in ages}))
        ]

    def find_row(self, age_days: float) -> int:
        """Returns the first row that arrived at most `age_days` before the last loaded row.

        draw_shipped_at rounds to seconds, so a day's first row arrives half a second before midnight.
        """
        arrival_days = max(0, RECENT_DAY_COUNT - age_days - 0.5 / 86400)
        return round(self.row_count * arrival_days / RECENT_DAY_COUNT) if age_days else self.row_count

    def _generate_run(self, begin_row: int, end_row: int, is_late: bool) -> list[Path]:
        def generate_file(begin_row: int, end_row: int) -> Path:
            source = f"{self.select_shipments(begin_row, end_row)} WHERE is_late(shipment_id, {self.seed}) = {is_late}"
            return self._generate_file(f"{'late' if is_late else 'on_time'}_{begin_row}_{end_row}.parquet", source)

        begin_rows = range(begin_row, end_row, SHIPMENT_FILE_ROWS * (10 if is_late else 1))
        with ThreadPoolExecutor() as executor:
            return list(executor.map(generate_file, begin_rows, [*begin_rows[1:], end_row]))

    def _select_rows(self, index_query: str) -> str:
        return f"""(WITH row_indexes(row_index) AS NOT MATERIALIZED ({index_query}),
                         slice_keys AS NOT MATERIALIZED (FROM draw_slice_keys('row_indexes', {self.seed}))
                    FROM complete_shipments('slice_keys', {FULL_ROW_COUNT}, {self.seed}))"""
