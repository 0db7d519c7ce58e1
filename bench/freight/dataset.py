"""Generates the freight data set as files and loads it into a cluster."""

import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from bench import workload
from bench.freight.workload import MAX_DATE_SHIFT_DAYS, Request, list_queries
from bench.workload import Query, TableLayout, Workload
from harness.cluster import quote_literal

SHIPMENT_FILE_ROWS = 2_000_000
SHIPMENT_TABLE_LAYOUT = TableLayout("date_trunc('month', shipped_at)", "route_id")
SHIPMENT_LAYOUT = SHIPMENT_TABLE_LAYOUT.list_load_arguments()
# The day count at which the daily plan is a CSV file of about 2 GB.
FULL_DAY_COUNT = 540


class FreightDataset(Workload):
    fact_table_name = "shipments"
    row_id_column = "shipment_id"
    plan_day_count = FULL_DAY_COUNT

    def __init__(self, parent_directory: Path, row_count: int, seed: int, batch_row_count: int = 10_000) -> None:
        super().__init__(parent_directory / f"freight-{row_count}-{seed}", row_count, seed, batch_row_count)
        self.claim_count = row_count // 50
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())

    def list_queries(self) -> list[Query]:
        return list_queries()

    def draw_request(self, query: Query, analyst: int, generator: random.Random) -> workload.Request:
        date_shift_days = generator.randint(0, MAX_DATE_SHIFT_DAYS)
        return Request(query, self.generate_route_plan(analyst), self.generate_daily_plan(), date_shift_days)

    def create_warm_up_request(self, query: Query, analyst: int) -> Request:
        return Request(query, self.generate_route_plan(analyst), self.generate_daily_plan(), MAX_DATE_SHIFT_DAYS)

    def list_warm_up_statements(self) -> list[str]:
        return [self.create_warm_up_request(query, 0).render_sql() for query in list_queries()]

    def get_reference_request(self, request: workload.Request) -> Request:
        """Parsing the daily plan for each answer would take most of the time of the check."""
        assert isinstance(request, Request)
        path = request.daily_plan_path
        return replace(request, daily_plan_path=self._generate_file(f"{path.stem}.parquet", quote_literal(path)))

    def get_table_layout(self, table_name: str) -> TableLayout:
        return SHIPMENT_TABLE_LAYOUT if table_name == self.fact_table_name else TableLayout()

    def generate_tables(self) -> dict[str, list[Path]]:
        return {
            "shipments": self.generate_shipment_files(0, self.row_count),
            "claims": [self.generate_claims(0, self.claim_count)],
            "customers": [self.generate_customers()],
        }

    def generate_shipment_files(self, begin_row: int, end_row: int) -> list[Path]:
        begin_rows = range(begin_row, end_row, SHIPMENT_FILE_ROWS)
        with ThreadPoolExecutor() as executor:
            return list(executor.map(self.generate_fact_rows, begin_rows, [*begin_rows[1:], end_row]))

    def generate_claims(self, begin_row: int, end_row: int) -> Path:
        suffix = "" if (begin_row, end_row) == (0, self.claim_count) else f"_{begin_row}_{end_row}"
        return self._generate_file(f"claims{suffix}.parquet", self.select_claims(begin_row, end_row))

    def generate_customers(self) -> Path:
        return self._generate_file("customers.parquet", f"generate_customers({self.seed})")

    def generate_route_plan(self, analyst: int) -> Path:
        return self._generate_file(f"route_plan_{analyst}.csv", f"generate_route_plan({analyst}::BIGINT, {self.seed})")

    def generate_route_plans(self, analysts: Iterable[int]) -> list[Path]:
        with ThreadPoolExecutor() as executor:
            return list(executor.map(self.generate_route_plan, analysts))

    def generate_daily_plan(self, day_count: int | None = None) -> Path:
        day_count = day_count or self.plan_day_count
        return self._generate_file(f"daily_plan_{day_count}.csv", f"generate_daily_plan(0, {day_count}, {self.seed})")

    def generate_fact_rows(self, begin_row: int, end_row: int) -> Path:
        source = self.select_shipments(begin_row, end_row)
        return self._generate_file(f"shipments_{begin_row}_{end_row}.parquet", source)

    def select_shipments(self, begin_row: int, end_row: int) -> str:
        return f"generate_shipments({begin_row}, {end_row}, {self.row_count}, {self.seed})"

    def select_claims(self, begin_row: int, end_row: int) -> str:
        return f"generate_claims({begin_row}, {end_row}, {self.row_count}, {self.seed})"
