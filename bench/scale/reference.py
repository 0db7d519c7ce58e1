"""Runs the freight queries unchanged in plain DuckDB, on the shipments of one analyst's routes."""

from concurrent.futures import ThreadPoolExecutor

from bench.freight.workload import Request
from bench.scale.dataset import ScaleDataset
from harness.results import QueryResult, fetch_result

CHUNK_ROW_COUNT = 16_000_000


class PlanReference:
    """Only q10's result depends on other routes, in its rows for the region 'unplanned', which are absent here."""

    def __init__(self, dataset: ScaleDataset, analyst: int, max_row_count: int) -> None:
        self._dataset = dataset
        arguments = f"{dataset.row_count}, {dataset.seed}"
        with dataset.create_cursor() as cursor:
            [(route_bits,)] = cursor.execute(
                f"SELECT bitstring_agg(route_id, 0, 1000000) FROM generate_route_plan({analyst}, {dataset.seed})"
            ).fetchall()
            cursor.execute(f"""
                CREATE SCHEMA wh;
                CREATE TABLE wh.customers AS FROM generate_customers({dataset.seed});
                CREATE TABLE wh.claims AS FROM generate_claims(0, 0, {arguments});
                CREATE TABLE wh.all_shipments AS FROM generate_shipments(0, 0, {arguments});
                CREATE VIEW wh.shipments AS FROM wh.all_shipments WHERE shipment_id < getvariable('row_count')""")
        # Unlike a join, a scalar filter runs before the other columns are generated.
        route_filter = f"get_bit('{route_bits}'::BIT, route_id) = 1"
        self._insert_rows(
            f"all_shipments FROM generate_shipments(?, ?, {arguments}) WHERE {route_filter}", max_row_count
        )
        self._insert_rows(f"claims FROM generate_claims(?, ?, {arguments})", dataset.claim_count)

    def compute_result(self, request: Request, row_count: int) -> QueryResult:
        with self._dataset.create_cursor() as cursor:
            cursor.execute(f"SET VARIABLE row_count = {row_count}")
            return fetch_result(cursor, request.render_sql())

    def _insert_rows(self, table_and_source: str, row_count: int) -> None:
        def insert_chunk(begin_row: int) -> None:
            with self._dataset.create_cursor() as cursor:
                cursor.execute(
                    f"INSERT INTO wh.{table_and_source}", [begin_row, min(begin_row + CHUNK_ROW_COUNT, row_count)]
                )

        with ThreadPoolExecutor() as executor:
            list(executor.map(insert_chunk, range(0, row_count, CHUNK_ROW_COUNT)))
