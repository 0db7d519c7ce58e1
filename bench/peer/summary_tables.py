"""Gives the reference peer a summary table for each materialized view, and freight queries that read them."""

import re
from dataclasses import dataclass
from datetime import date, timedelta

from bench.freight.workload import Request

GRAINS = ("quarter", "month", "week", "day")
PERIOD_PATTERN = re.compile(r"date_trunc\('(\w+)', shipped_at\)")
# These stand for a missing bound. Both begin a period of every grain.
FIRST_DAY, END_DAY = date(2001, 1, 1), date(2035, 1, 1)


@dataclass(frozen=True)
class SummaryTable:
    name: str
    view_query: str

    def get_grain(self) -> str | None:
        return match[1] if (match := PERIOD_PATTERN.search(self.view_query)) else None

    def select_rows(self, source: str) -> str:
        """Returns the view's query over `source`, with named columns, sorted so that a time range prunes it."""
        columns, clauses = self.view_query.split(" FROM shipments")
        columns = PERIOD_PATTERN.sub(r"\g<0> AS shipped_at", columns).replace("count(*)", "count(*) AS row_count")
        columns = re.sub(r"sum\((\w+)\)", r"\g<0>::DECIMAL(18, 2) AS \1", columns)
        sort_keys = [f"date_trunc('{self.get_grain() or 'day'}', shipped_at)"] * ("shipped_at" in columns)
        sort_keys.append("route_id" if "route_id" in columns else "1")
        return f"FROM ({columns} FROM {source}{clauses}) ORDER BY {', '.join(sort_keys)}"


@dataclass(frozen=True)
class Rewrite:
    view_pattern: str  # Matches the queries of the views that answer the freight query.
    columns: str
    replacements: tuple[tuple[str, str], ...] = (("count(*)", "sum(row_count)"),)


TOTALS_PATTERN = r"SELECT route_id, date_trunc\([^)]*\), count"
ROW_COLUMNS = "route_id, shipment_id, tracking_code, shipped_at, charge_usd"
REWRITES = {
    "q01": Rewrite(TOTALS_PATTERN, "route_id, shipped_at, row_count, weight_kg, charge_usd"),
    "q02": Rewrite(
        "service_level, transit_hours.*'delivered'",
        "route_id, shipped_at, service_level, transit_hours, row_count, weight_kg",
        (
            ("s.status = 'delivered' AND", ""),
            ("count(*)", "sum(row_count)"),
            ("avg(s.transit_hours)", "sum(transit_hours * row_count) / sum(row_count) FILTER (transit_hours NOTNULL)"),
        ),
    ),
    "q03": Rewrite("QUALIFY", ROW_COLUMNS),
    "q04": Rewrite("'lost'$", ROW_COLUMNS, (("s.status = 'lost' AND", ""),)),
    "q05": Rewrite(TOTALS_PATTERN, "route_id, shipped_at", ()),
    "q07": Rewrite(
        TOTALS_PATTERN.replace("[^)]*", "'(month|day)'[^)]*"), "route_id, shipped_at, row_count, charge_usd"
    ),
    "q10": Rewrite("route_id, carrier_id, count", "route_id, carrier_id, row_count, charge_usd"),
}


def find_period_start(day: date, grain: str, step_days: int) -> date:
    """Returns the nearest start of a period in the direction of `step_days`."""
    while not {
        "day": True,
        "week": day.weekday() == 0,
        "month": day.day == 1,
        "quarter": (day.day, day.month % 3) == (1, 1),
    }[grain]:
        day += timedelta(step_days)
    return day


def cover_days(begin: date, end: date, tables: list[SummaryTable]) -> list[tuple[str | None, date, date]]:
    """Divides a range among `tables`, which begin with the coarsest. None stands for the base table."""
    if begin >= end:
        return []
    if not tables:
        return [(None, begin, end)]
    grain = tables[0].get_grain() or "day"
    inner_begin, inner_end = find_period_start(begin, grain, 1), find_period_start(end, grain, -1)
    if inner_begin >= inner_end:
        return cover_days(begin, end, tables[1:])
    edges = cover_days(begin, inner_begin, tables[1:]) + cover_days(inner_end, end, tables[1:])
    return [(tables[0].name, inner_begin, inner_end), *edges]


@dataclass(frozen=True)
class SummaryRequest(Request):
    """Its SQL for the peer reads `summary_tables`."""

    summary_tables: tuple[SummaryTable, ...] = ()

    def render_sql(self, use_tables: bool = False) -> str:
        sql = super().render_sql(use_tables)
        rewrite = REWRITES.get(self.query.name)
        if not use_tables or not rewrite:
            return sql
        matches = [table for table in self.summary_tables if re.search(rewrite.view_pattern, table.view_query)]
        tables = [table for grain in (None, *GRAINS) for table in matches if table.get_grain() == grain]
        bounds = {operator: date.fromisoformat(day) for operator, day in re.findall(r"(>=|<) DATE '(.*?)'", sql)}
        condition = match[0] if (match := re.search(r"status = '\w+'", sql)) else "true"
        base_rows = f"(SELECT *, 1::BIGINT AS row_count FROM wh.shipments WHERE {condition})"
        scans = [
            f"SELECT {rewrite.columns} FROM {name or base_rows}"
            + f" WHERE shipped_at >= DATE '{begin}' AND shipped_at < DATE '{end}'" * bool(bounds)
            for name, begin, end in cover_days(bounds.get(">=", FIRST_DAY), bounds.get("<", END_DAY), tables)
        ]
        for text, replacement in rewrite.replacements:
            sql = sql.replace(text, replacement)
        return sql.replace("wh.shipments", f"({' UNION ALL '.join(scans)})")
