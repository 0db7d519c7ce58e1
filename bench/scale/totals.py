"""Computes the expected totals of any freight query from the generator, without a join and without the product."""

import functools
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bench.freight.workload import Request
from bench.scale.dataset import ScaleDataset

ROUTE_ID_LIMIT = 1_000_001
CHUNK_ROW_COUNT = 4_000_000
SLA_HOURS = (24, 48, 72, 96, 120)
FIRST_DATE = date(2025, 1, 1)
END_DATE = date(2027, 1, 1)
DAY_EXPRESSION = f"(shipped_at::DATE - DATE '{FIRST_DATE}')::INTEGER"

Columns = dict[str, NDArray[Any]]


class RouteTotals:
    """For each route and each date in [first_date, last_date], reduces the values of all rows from that date on."""

    def __init__(self, first_date: date, last_date: date, reduction: np.ufunc = np.add) -> None:
        self._first_day = (first_date - FIRST_DATE).days
        self._reduction = reduction
        self.values = np.zeros(((last_date - first_date).days + 1, ROUTE_ID_LIMIT), np.int32)
        self._is_accumulated = False
        self._lock = threading.Lock()

    def add_rows(self, rows: Columns, values: NDArray[Any]) -> None:
        mask = (rows["day"] >= self._first_day) & (values != 0)
        days = np.minimum(rows["day"][mask] - self._first_day, len(self.values) - 1)
        route_ids, values = rows["route_id"][mask], values[mask].astype(np.int32)
        with self._lock:
            if not self._is_accumulated:
                self._reduction.at(self.values.reshape(-1), days.astype(np.int64) * ROUTE_ID_LIMIT + route_ids, values)
                return
            for day, totals in enumerate(self.values):
                self._reduction.at(totals, route_ids[days >= day], values[days >= day])

    def get_totals(self, from_date: date, route_ids: NDArray[Any]) -> NDArray[Any]:
        if not self._is_accumulated:
            for day in reversed(range(len(self.values) - 1)):
                self._reduction(self.values[day], self.values[day + 1], out=self.values[day])
            self._is_accumulated = True
        return np.take(self.values[(from_date - FIRST_DATE).days - self._first_day], route_ids)


class ExpectedTotals:
    """Starts at the loaded tables, and moves forward through the appended batches.

    The totals of the loaded tables stay in the data set's directory for later instances.
    """

    def __init__(self, dataset: ScaleDataset) -> None:
        self._dataset = dataset
        self._row_count = dataset.row_count
        self._shipments = RouteTotals(date(2026, 9, 1), END_DATE)
        self._lost_shipments = RouteTotals(date(2026, 9, 1), date(2026, 10, 1))
        self._late_shipments = {hours: RouteTotals(date(2026, 6, 1), date(2026, 7, 1)) for hours in SLA_HOURS}
        self._max_charges = RouteTotals(date(2026, 11, 1), date(2026, 12, 1), np.maximum)
        self._claims = RouteTotals(date(2025, 12, 2), date(2026, 1, 1))
        self._get_plan = functools.lru_cache(1000)(self._generate_plan)
        all_totals = [self._shipments, self._lost_shipments, *self._late_shipments.values()]
        all_totals += [self._max_charges, self._claims]
        path = dataset.directory / "reference_totals.npz"
        if path.exists():
            for totals, values in zip(all_totals, np.load(path).values(), strict=True):
                totals.values = values
            return
        with ThreadPoolExecutor() as executor:
            for add_rows, begin_row, end_row in (
                (self._add_shipments, dataset.first_recent_row, dataset.row_count),
                (self._add_claims, 0, dataset.claim_count),
            ):
                begin_rows = range(begin_row, end_row, CHUNK_ROW_COUNT)
                list(executor.map(add_rows, begin_rows, [*begin_rows[1:], end_row]))
        temporary_path = path.with_suffix(".tmp.npz")
        np.savez_compressed(temporary_path, *(totals.values for totals in all_totals))
        temporary_path.rename(path)

    def extend_shipments(self, row_count: int) -> None:
        if row_count > self._row_count:
            self._add_shipments(self._row_count, row_count)
            self._row_count = row_count

    def compute_totals(self, request: Request, analyst: int) -> dict[int, int]:
        """Returns the nonzero values that TOTAL_EXPRESSIONS must give on the result of `request`."""
        if request.query.name == "q10":
            return {0: self._row_count}
        dates = [date.fromisoformat(text) for text in re.findall(r"DATE '([\d-]+)'", request.render_sql())]
        plan = self._get_plan(0 if request.query.name == "q08" else analyst)
        if request.query.name == "q03":
            totals = self._max_charges.get_totals(dates[0], plan["route_id"]).max(keepdims=True)
        else:
            totals = np.bincount(plan["region_index"], self._compute_route_values(request.query.name, dates, plan))
        return {index: int(total) for index, total in enumerate(totals) if total}

    def _compute_route_values(self, query_name: str, dates: list[date], plan: Columns) -> Any:
        route_ids = plan["route_id"]
        count_shipments = functools.partial(self._shipments.get_totals, route_ids=route_ids)
        match query_name:
            case "q01" | "q08":
                return count_shipments(dates[0]) - count_shipments([*dates, END_DATE][1])
            case "q02":
                return sum(
                    totals.get_totals(dates[0], route_ids) * (plan["sla_hours"] == hours)
                    for hours, totals in self._late_shipments.items()
                )
            case "q04":
                return self._lost_shipments.get_totals(dates[0], route_ids)
            case "q05":
                return count_shipments(dates[0]) == 0
            case "q07":
                return count_shipments(date(2026, 9, 1))
            case "q09":
                return self._claims.get_totals(dates[0], route_ids)
        raise ValueError(f"query_name={query_name} has no totals")

    def _fetch_columns(self, sql: str) -> Columns:
        with self._dataset.create_cursor() as cursor:
            return {name: np.asarray(values) for name, values in cursor.execute(sql).fetchnumpy().items()}

    def _generate_plan(self, analyst: int) -> Columns:
        return self._fetch_columns(f"""
            SELECT route_id, region[8:]::INTEGER AS region_index, sla_hours
            FROM generate_route_plan({analyst}::BIGINT, {self._dataset.seed}) ORDER BY route_id""")

    def _add_shipments(self, begin_row: int, end_row: int) -> None:
        late_counts = (f"count_if(delivery_hours > {hours})::INTEGER AS late_{hours}" for hours in SLA_HOURS)
        rows = self._fetch_columns(f"""
            SELECT route_id, {DAY_EXPRESSION} AS day, count(*) AS row_count, {", ".join(late_counts)},
                   count_if(status = 'lost')::INTEGER AS lost_count, (100 * max(charge_usd))::INTEGER AS max_cents
            FROM (SELECT *, if(status = 'delivered', transit_hours, 0) AS delivery_hours
                  FROM {self._dataset.select_shipments(begin_row, end_row)})
            GROUP BY route_id, day""")
        self._shipments.add_rows(rows, rows["row_count"])
        self._lost_shipments.add_rows(rows, rows["lost_count"])
        self._max_charges.add_rows(rows, rows["max_cents"])
        for hours, totals in self._late_shipments.items():
            totals.add_rows(rows, rows[f"late_{hours}"])

    def _add_claims(self, begin_row: int, end_row: int) -> None:
        source = self._dataset.select_claimed_shipments(begin_row, end_row)
        rows = self._fetch_columns(f"SELECT route_id, {DAY_EXPRESSION} AS day FROM {source}")
        self._claims.add_rows(rows, np.ones_like(rows["day"]))
