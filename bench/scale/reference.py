"""Runs the freight queries unchanged in plain DuckDB, on the shipments of one analyst's routes."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.freight.workload import Request
from bench.scale.dataset import ScaleDataset
from harness.results import QueryResult, fetch_result

CHUNK_ROW_COUNT = 16_000_000


class PlanReference:
    """Only q10's result depends on other routes, in its rows for the region 'unplanned', which are absent here."""

    def __init__(self, dataset: ScaleDataset, analyst: int, max_row_count: int) -> None:
        self._dataset = dataset
        with dataset.create_cursor() as cursor:
            [(route_bits,)] = cursor.execute(
                f"SELECT bitstring_agg(route_id, 0, 1000000) FROM generate_route_plan({analyst}, {dataset.seed})"
            ).fetchall()
            cursor.execute(f"""
                CREATE SCHEMA wh;
                CREATE TABLE wh.customers AS FROM generate_customers({dataset.seed});
                CREATE TABLE wh.claims AS FROM {dataset.select_claims(0, 0)};
                CREATE TABLE wh.all_shipments AS FROM {dataset.select_shipments(0, 0)};
                CREATE VIEW wh.shipments AS FROM wh.all_shipments WHERE shipment_id < getvariable('id_limit')""")
        # Unlike a join, a scalar filter runs before the other columns are generated.
        route_filter = f"get_bit('{route_bits}'::BIT, route_id) = 1"
        self._insert_rows("all_shipments", dataset.select_shipments, max_row_count, route_filter)
        self._insert_rows("claims", dataset.select_claims, dataset.claim_count, "true")

    def compute_result(self, request: Request, row_count: int) -> QueryResult:
        with self._dataset.create_cursor() as cursor:
            cursor.execute(f"SET VARIABLE id_limit = {self._dataset.get_shipment_id_limit(row_count)}")
            return fetch_result(cursor, request.render_sql())

    def _insert_rows(
        self, table_name: str, select_rows: Callable[[int, int], str], row_count: int, condition: str
    ) -> None:
        def insert_chunk(begin_row: int) -> None:
            with self._dataset.create_cursor() as cursor:
                source = select_rows(begin_row, min(begin_row + CHUNK_ROW_COUNT, row_count))
                cursor.execute(f"INSERT INTO wh.{table_name} FROM {source} WHERE {condition}")

        with ThreadPoolExecutor() as executor:
            list(executor.map(insert_chunk, range(0, row_count, CHUNK_ROW_COUNT)))
