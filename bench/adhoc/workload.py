"""The dense ad hoc workload: dashboards, exploration, awkward SQL and heavy queries on a dense slice.

A template follows a line `-- NAME: CATEGORY, weight PERCENT, SCOPE`. The scope has the shipments that it reads:

- `days N...`: those from {begin} to before {end}, which are one of these day counts apart.
- `listed rows`: those from which its literals and local files were drawn.
- `all rows`.

Any other placeholder is {KIND}, or {KIND2} for a second value of the same kind.
"""

import random
import re
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

from bench.dense.dataset import DenseDataset
from bench.scale.totals import END_DATE
from bench.workload import Query, Request
from harness.cluster import quote_literal

TEMPLATE_PATTERN = re.compile(r"^-- (\w+): (\w+), weight (\d+), ([\w ]+)\n(.*?);$", re.MULTILINE | re.DOTALL)
PLACEHOLDER_PATTERN = re.compile(r"\{([a-z_]+)\d?\}")
# The capacity is the highest arrival rate at which the p99 of these categories is within these limits.
P99_LIMIT_SECONDS = {"dashboard": 1, "exploration": 5}
# The share of the requests whose period includes the writer's newest rows, and the others' greatest age.
CURRENT_PERIOD_SHARES = {"dashboard": 0.7, "exploration": 0.3, "awkward": 0.3, "heavy": 0.3}
MAX_PERIOD_AGE_DAYS = 90
LISTED_ROW_COUNTS = {"tickets.csv": 300, "invoices.csv": 2000}
ANALYST_FILE_NAMES = ("accounts.csv", "contracts.csv", "depots.csv")
# Earlier values are drawn more often.
RANKED_VALUES = {
    "service_level": ("express", "ground", "ltl", "reefer", "ftl"),
    "status": ("damaged", "returned", "lost", "in_transit", "delivered"),
    "industry": ("retail", "pharma", "food", "auto", "energy", "other"),
    "region": tuple(f"region-{index}" for index in range(12)),
    "carrier": range(1, 501),
    "customer": range(1, 200_000),
}
# SQL over the shipments `s`, drawn uniformly.
EXPRESSIONS = {
    "grouping": (
        "s.status",
        "s.service_level",
        "s.carrier_id",
        "s.route_id",
        "s.shipped_at::DATE",
        "date_trunc('week', s.shipped_at)",
        "hour(s.shipped_at)",
        "dayname(s.shipped_at)",
        "s.transit_hours // 24",
        "floor(log10(s.weight_kg))::INTEGER",
        "CASE WHEN s.charge_usd < 50 THEN 'small' WHEN s.charge_usd < 1000 THEN 'medium' ELSE 'large' END",
    ),
    "measure": (
        "count(*)",
        "sum(s.charge_usd)",
        "sum(s.weight_kg)",
        "avg(s.transit_hours)",
        "avg(s.volume_m3)",
        "max(s.charge_usd)",
        "min(s.shipped_at)",
        "sum(s.charge_usd) / sum(s.weight_kg)",
        "count(*) FILTER (s.transit_hours > 72)",
        "avg((s.status = 'delivered')::INTEGER)",
        "stddev_samp(s.transit_hours)",
        "count(DISTINCT s.carrier_id)",
        "median(s.transit_hours)",
    ),
    "filter": (
        "s.status = '{status}'",
        "s.service_level = '{service_level}'",
        "s.service_level NOT IN ('{service_level}', '{service_level2}')",
        "s.carrier_id = {carrier}",
        "s.carrier_id IN ({carrier}, {carrier2}, {carrier3})",
        "s.customer_id = {customer}",
        "s.route_id = {route}",
        "s.weight_kg > {number}00",
        "s.charge_usd BETWEEN {number} AND {number}00",
        "s.transit_hours > {number}",
        "s.transit_hours IS NULL",
        "s.weight_kg / s.volume_m3 < {number}",
        "(s.status = '{status}' OR s.charge_usd > {number}00)",
    ),
}


@dataclass(frozen=True)
class AdhocQuery(Query):
    category: str = ""
    scope: str = ""


@dataclass(frozen=True)
class AdhocRequest(Request):
    """AdhocDataset.create_request returns an equal request for the same `query`, `analyst` and `seed`."""

    analyst: int
    seed: int
    sql: str
    local_paths: dict[str, Path]
    period: tuple[date, date] | None  # The first day, and the day after the last.
    listed_rows: list[int]  # Row indexes in the slice.

    def substitute_literals(self) -> str:
        return self.sql

    def get_local_paths(self) -> dict[str, Path]:
        return self.local_paths


def read_queries(half: str) -> list[Query]:
    text = (Path(__file__).parent / "queries" / f"{half}.sql").read_text()
    return [
        AdhocQuery(name, int(weight), template, category in P99_LIMIT_SECONDS, category, scope)
        for name, category, weight, scope, template in TEMPLATE_PATTERN.findall(text)
    ]


def draw_rank(count: int, generator: random.Random) -> int:
    """Returns a rank below `count`. Of 500 ranks, the first has a third of the draws and the first ten have 62%."""
    return int((count + 1) ** (generator.random() ** 2)) - 1


def draw_period(query: AdhocQuery, generator: random.Random) -> tuple[date, date] | None:
    if not query.scope.startswith("days"):
        return None
    length = timedelta(days=int(generator.choice(query.scope.split()[1:])))
    if generator.random() < CURRENT_PERIOD_SHARES[query.category]:
        return END_DATE - length, END_DATE + timedelta(days=1)
    end_date = END_DATE - timedelta(days=int(MAX_PERIOD_AGE_DAYS * generator.random() ** 2))
    return end_date - length, end_date


class AdhocDataset(DenseDataset):
    """Has the tables and the directory of the DenseDataset with the same arguments. `half` selects the templates."""

    def __init__(self, parent_directory: Path, divisor: int, seed: int, half: str, is_full_rate: bool = False) -> None:
        super().__init__(parent_directory, divisor, seed, is_full_rate)
        self._half = half
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())
        routes_sql = "SELECT route_id FROM route_slots GROUP BY ALL ORDER BY count(*) DESC, route_id"
        route_ids = [route_id for (route_id,) in self._connection.execute(routes_sql).fetchall()]
        self._ranked_values = RANKED_VALUES | {"route": route_ids}

    def list_queries(self) -> list[Query]:
        return read_queries(self._half)

    def draw_request(self, query: Query, analyst: int, generator: random.Random) -> AdhocRequest:
        return self.create_request(query, analyst, generator.getrandbits(48))

    def create_request(self, query: Query, analyst: int, seed: int) -> AdhocRequest:
        """Generates the local files that the request reads."""
        assert isinstance(query, AdhocQuery)
        generator = random.Random(seed)
        period = draw_period(query, generator)
        listed_rows: list[int] = []
        literals = {"{begin}": f"DATE '{period[0]}'", "{end}": f"DATE '{period[1]}'"} if period else {}

        def replace_placeholder(match: re.Match[str]) -> str:
            if match[0] not in literals:
                literal = self._draw_literal(match[1], generator, listed_rows)
                literals[match[0]] = PLACEHOLDER_PATTERN.sub(replace_placeholder, literal)
            return literals[match[0]]

        sql = PLACEHOLDER_PATTERN.sub(replace_placeholder, query.template)
        local_paths = {}
        for name in re.findall(r"'(\w+\.csv)'", sql):
            if name in LISTED_ROW_COUNTS:
                listed_rows += generator.sample(range(self.row_count), LISTED_ROW_COUNTS[name])
            local_paths[name] = self._generate_local_file(name, analyst, seed, listed_rows)
        return AdhocRequest(query, analyst, seed, sql, local_paths, period, listed_rows)

    def _draw_literal(self, kind: str, generator: random.Random, listed_rows: list[int]) -> str:
        """Strings are not quoted. Appends to `listed_rows` the shipment that the literal identifies, if any."""
        if values := self._ranked_values.get(kind):
            return str(values[draw_rank(len(values), generator)])
        match kind:
            case "number":
                return str(generator.randint(2, 99))
            case "fragment":
                return f"{generator.getrandbits(20):05X}"
            case "customer_list":
                return ", ".join(map(str, generator.sample(RANKED_VALUES["customer"], generator.randint(200, 1000))))
            case "tracking_code" | "shipment":
                listed_rows.append(generator.randrange(self.row_count))
                column = "shipment_id" if kind == "shipment" else kind
                return self._fetch_value(f"SELECT {column} FROM {self.select_listed_shipments(listed_rows[-1:])}")
            case "claim":
                claim_id = generator.randrange(self.claim_count)
                claims = f"generate_claims({claim_id}, {claim_id + 1}, {self.row_count}, {self.seed})"
                listed_rows.append(int(self._fetch_value(f"SELECT shipment_id FROM {claims}")))
                return str(claim_id)
        return generator.choice(EXPRESSIONS[kind])

    def _fetch_value(self, sql: str) -> str:
        with self.create_cursor() as cursor:
            return str(cursor.execute(sql).fetchall()[0][0])

    def _generate_local_file(self, name: str, analyst: int, seed: int, listed_rows: list[int]) -> Path:
        stem = Path(name).stem
        if name in LISTED_ROW_COUNTS:
            shipments = f"WITH listed AS {self.select_listed_shipments(listed_rows)}"
            return self._generate_file(f"{stem}_{seed}.csv", f"({shipments} FROM generate_{stem}('listed'))")
        if name in ANALYST_FILE_NAMES:
            return self._generate_file(f"{stem}_{analyst}.csv", f"generate_{stem}({analyst}::BIGINT, {self.seed})")
        if name == "route_plan.csv":
            return self.generate_route_plan(analyst)
        if name == "daily_plan.csv":
            return self.generate_daily_plan()
        raise ValueError(f"a template reads the unknown file {quote_literal(name)}")
