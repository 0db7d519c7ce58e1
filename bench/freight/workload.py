"""The ten freight queries and their shares of the traffic."""

import re
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

from harness.cluster import quote_literal

MAX_DATE_SHIFT_DAYS = 30


@dataclass(frozen=True)
class Query:
    name: str
    weight: int
    template: str

    @property
    def is_short(self) -> bool:
        return self.name <= "q06"


@dataclass(frozen=True)
class Request:
    """One execution of `query`, with its date literals moved back by `date_shift_days`."""

    query: Query
    route_plan_path: Path
    daily_plan_path: Path
    date_shift_days: int = 0

    def render_sql(self, use_tables: bool = False) -> str:
        """With `use_tables`, the query reads each plan from the table that is named after the file's stem."""
        shift = timedelta(days=self.date_shift_days)
        sql = re.sub(r"(?<=DATE ')[\d-]+", lambda match: str(date.fromisoformat(match[0]) - shift), self.query.template)
        for literal, path in (("'route_plan.csv'", self.route_plan_path), ("'daily_plan.csv'", self.daily_plan_path)):
            sql = sql.replace(literal, path.stem if use_tables else quote_literal(path))
        return sql


def list_queries() -> list[Query]:
    queries = []
    for path in sorted((Path(__file__).parent / "queries").glob("*.sql")):
        header, template = path.read_text().split("\n", 1)
        queries.append(Query(path.stem.split("_")[0], int(header.removeprefix("-- weight:")), template))
    return queries
