"""The ten freight queries and their shares of the traffic."""

import re
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

from bench import workload
from bench.workload import Query

MAX_DATE_SHIFT_DAYS = 30
LAST_SHORT_QUERY_NAME = "q06"


@dataclass(frozen=True)
class Request(workload.Request):
    """One execution of `query`, with its date literals moved back by `date_shift_days`."""

    route_plan_path: Path
    daily_plan_path: Path
    date_shift_days: int = 0

    def substitute_literals(self) -> str:
        shift = timedelta(days=self.date_shift_days)
        return re.sub(r"(?<=DATE ')[\d-]+", lambda day: str(date.fromisoformat(day[0]) - shift), self.query.template)

    def get_local_paths(self) -> dict[str, Path]:
        return {"route_plan.csv": self.route_plan_path, "daily_plan.csv": self.daily_plan_path}


def list_queries() -> list[Query]:
    queries = []
    for path in sorted((Path(__file__).parent / "queries").glob("*.sql")):
        header, template = path.read_text().split("\n", 1)
        name = path.stem.split("_")[0]
        queries.append(Query(name, int(header.removeprefix("-- weight:")), template, name <= LAST_SHORT_QUERY_NAME))
    return queries
