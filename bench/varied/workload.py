"""The varied benchmark: a video streaming service's tables, and query templates with random literals."""

import random
import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

from bench.workload import Query, Request, TableLayout, Workload
from harness.cluster import quote_literal

PLAYBACK_FILE_ROWS = 1_000_000
PLAYBACKS_PER_ACCOUNT = 20
PLAYBACKS_PER_PAYMENT = 4
LAYOUTS = {
    "playbacks": TableLayout("date_trunc('month', started_at)", "account_id"),
    "payments": TableLayout("year(paid_at)", "country_code, paid_at"),
}
ANALYST_FILE_NAMES = ("cohort.csv", "slate.csv")
SHARED_FILE_NAMES = ("licenses.parquet", "exchange_rates.csv", "targets.csv", "incidents.csv", "tickets.parquet")
# Each half has twice as many short templates as long ones, so 80% of the requests are short.
WEIGHTS = {"short": 2, "long": 1}
LAST_DAY = date(2026, 12, 31)
# A placeholder is {KIND}, or {KIND2} for a second value of the same kind.
PLACEHOLDER_PATTERN = re.compile(r"\{([a-z_]+)\d?\}")
# The values of each kind, from which a placeholder draws uniformly.
VALUE_QUERIES = {
    "account": "SELECT get_account_id(draw_rank(i / 2000, {0}, {0} / 50), {0}) FROM range(2000) rows(i)",
    "title": "SELECT get_title_code(draw_rank(i / 2000, 5000, 10)) FROM range(2000) rows(i)",
    "country": "SELECT unnest(list_country_codes()[:16])",
    "genre": "SELECT unnest(list_genres())",
    "word": "SELECT unnest(list_words())",
    "plan": "SELECT unnest(['standard', 'basic', 'premium', 'family', 'student'])",
    "device_type": "SELECT unnest(['television', 'phone', 'browser', 'tablet', 'console'])",
    "error": "SELECT 'E' || (100 + 7 * i) FROM range(12) rows(i)",
    "coupon": "SELECT 'PROMO' || i FROM range(30) rows(i)",
    "reference": "SELECT 'pay_' || left(md5((i * ({0} // 400))::VARCHAR), 16) FROM range(2000) rows(i)",
    "playback": "SELECT i * ({0} // 100) FROM range(2000) rows(i)",
    "number": "FROM range(2, 10)",
}


@dataclass(frozen=True)
class VariedRequest(Request):
    sql: str
    local_paths: dict[str, Path]

    def substitute_literals(self) -> str:
        return self.sql

    def get_local_paths(self) -> dict[str, Path]:
        return self.local_paths


def read_queries(file_stem: str) -> list[Query]:
    """Each template follows a line `-- NAME: short` or `-- NAME: long`."""
    text = (Path(__file__).parent / "queries" / f"{file_stem}.sql").read_text()
    matches = re.findall(r"^-- (\w+): (short|long)\n(.*?);$", text, re.MULTILINE | re.DOTALL)
    return [Query(name, WEIGHTS[label], template, label == "short") for name, label, template in matches]


class VariedWorkload(Workload):
    fact_table_name = "playbacks"
    row_id_column = "playback_id"

    def __init__(self, parent_directory: Path, row_count: int, seed: int, half: str) -> None:
        super().__init__(parent_directory / f"varied-{row_count}-{seed}", row_count, seed)
        self._half = half
        self._account_count = row_count // PLAYBACKS_PER_ACCOUNT
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())
        self._values = {
            kind: [value for (value,) in self._connection.execute(sql.format(self._account_count)).fetchall()]
            for kind, sql in VALUE_QUERIES.items()
        }

    def generate_tables(self) -> dict[str, list[Path]]:
        begin_rows = range(0, self.row_count, PLAYBACK_FILE_ROWS)
        arguments = {
            "payments": f"{self.row_count // PLAYBACKS_PER_PAYMENT}, {self._account_count}, {self.seed}",
            "accounts": f"{self._account_count}, {self.seed}",
            **dict.fromkeys(["titles", "episodes", "devices"], str(self.seed)),
            "countries": "",
        }
        with ThreadPoolExecutor() as executor:
            playback_paths = executor.map(self.generate_fact_rows, begin_rows, [*begin_rows[1:], self.row_count])
            tables = {
                name: [self._generate_file(f"{name}.parquet", f"generate_{name}({text})")]
                for name, text in arguments.items()
            }
            return {"playbacks": list(playback_paths), **tables}

    def get_table_layout(self, table_name: str) -> TableLayout:
        return LAYOUTS.get(table_name, TableLayout())

    def generate_fact_rows(self, begin_row: int, end_row: int) -> Path:
        source = f"generate_playbacks({begin_row}, {end_row}, {self.row_count}, {self._account_count}, {self.seed})"
        return self._generate_file(f"playbacks_{begin_row}_{end_row}.parquet", source)

    def list_queries(self) -> list[Query]:
        return read_queries(self._half)

    def list_runaway_queries(self) -> list[Query]:
        return read_queries("runaway")

    def draw_request(self, query: Query, analyst: int, generator: random.Random) -> VariedRequest:
        kinds = {match[0]: match[1] for match in PLACEHOLDER_PATTERN.finditer(query.template)}
        literals = {placeholder: self._draw_literal(kind, generator) for placeholder, kind in kinds.items()}
        local_paths = {
            name: self._generate_local_file(Path(name), analyst)
            for name in (*ANALYST_FILE_NAMES, *SHARED_FILE_NAMES)
            if quote_literal(name) in query.template
        }
        return VariedRequest(
            query, PLACEHOLDER_PATTERN.sub(lambda match: literals[match[0]], query.template), local_paths
        )

    def _draw_literal(self, kind: str, generator: random.Random) -> str:
        """Recent days are more likely. A month is its first day. Strings are not quoted, for use in patterns."""
        if kind in ("day", "month"):
            day = LAST_DAY - timedelta(days=int(500 * generator.random() ** 3))
            return f"DATE '{day if kind == 'day' else day.replace(day=1)}'"
        return str(generator.choice(self._values[kind]))

    def _generate_local_file(self, name: Path, analyst: int) -> Path:
        arguments = f"{self._account_count}, {self.seed}"
        if name.name in SHARED_FILE_NAMES:
            return self._generate_file(name.name, f"generate_{name.stem}({arguments})")
        source = f"generate_{name.stem}({analyst}::BIGINT, {arguments})"
        return self._generate_file(f"{name.stem}_{analyst}{name.suffix}", source)
