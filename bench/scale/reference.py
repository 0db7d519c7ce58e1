"""Runs the freight queries unchanged in plain DuckDB, on the shipments of one analyst's routes."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from bench.freight.workload import Request
from bench.scale.dataset import ScaleDataset
from harness.cluster import quote_literal
from harness.results import QueryResult, fetch_result

CHUNK_ROW_COUNT = 16_000_000


class PlanReference:
    """Only q10's result depends on other routes, in its rows for the region 'unplanned', which are absent here.

    The rows stay in the data set's directory, and a later instance generates only the chunks that it lacks.
    """

    def __init__(self, dataset: ScaleDataset, analyst: int, max_row_count: int) -> None:
        self._dataset = dataset
        with dataset.create_cursor() as cursor:
            [(route_bits,)] = cursor.execute(
                f"SELECT bitstring_agg(route_id, 0, 1000000) FROM generate_route_plan({analyst}, {dataset.seed})"
            ).fetchall()
            # Unlike a join, a scalar filter runs before the other columns are generated.
            route_filter = f"get_bit('{route_bits}'::BIT, route_id) = 1"
            shipments = self._generate_rows(f"plan_{analyst}", dataset.select_shipments, max_row_count, route_filter)
            claims = self._generate_rows("claims", dataset.select_claims, dataset.claim_count, "true")
            cursor.execute(f"""
                CREATE SCHEMA wh;
                CREATE TABLE wh.customers AS FROM generate_customers({dataset.seed});
                CREATE VIEW wh.claims AS FROM {claims};
                CREATE VIEW wh.shipments AS FROM {shipments} WHERE shipment_id < getvariable('id_limit')""")

    def compute_result(self, request: Request, row_count: int) -> QueryResult:
        with self._dataset.create_cursor() as cursor:
            cursor.execute(f"SET VARIABLE id_limit = {self._dataset.get_shipment_id_limit(row_count)}")
            return fetch_result(cursor, request.render_sql())

    def _generate_rows(self, name: str, select_rows: Callable[[int, int], str], row_count: int, condition: str) -> str:
        """Returns SQL for a FROM clause that reads the generated files."""

        def generate_chunk(begin_row: int) -> str:
            end_row = min(begin_row + CHUNK_ROW_COUNT, row_count)
            path = self._dataset.directory / f"reference_{name}_{begin_row}_{end_row}.parquet"
            if not path.exists():
                with self._dataset.create_cursor() as cursor:
                    query = f"FROM {select_rows(begin_row, end_row)} WHERE {condition}"
                    cursor.execute(f"COPY ({query}) TO {quote_literal(path)} (COMPRESSION 'zstd', USE_TMP_FILE true)")
            return quote_literal(path)

        with ThreadPoolExecutor() as executor:
            return f"read_parquet([{', '.join(executor.map(generate_chunk, range(0, row_count, CHUNK_ROW_COUNT)))}])"
