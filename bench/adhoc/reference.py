"""Runs ad hoc requests in plain DuckDB on rows from the generator, so a slice of any size can be checked."""

import itertools
from collections.abc import Callable
from datetime import date, timedelta

from bench.adhoc.workload import AdhocDataset, AdhocRequest
from bench.scale.totals import END_DATE
from harness.results import QueryResult, fetch_result

MAX_LATE_DAYS = 30
# DuckDB generates a range on one thread, so a long range becomes a union.
MIN_CHUNK_ROW_COUNT = 1_000_000
MAX_CHUNK_COUNT = 64
# A slice up to this size is generated once, instead of for each request.
MAX_STORED_ROW_COUNT = 50_000_000


def select_chunks(select_rows: Callable[[int, int], str], rows: range) -> str:
    chunk_row_count = max(MIN_CHUNK_ROW_COUNT, len(rows) // MAX_CHUNK_COUNT)
    bounds = [rows.start, *rows[chunk_row_count::chunk_row_count], rows.stop]
    return " UNION ALL ".join(f"FROM {select_rows(*chunk)}" for chunk in itertools.pairwise(bounds))


class AdhocReference:
    """Answers requests on the versions of the shipments table that have up to `max_row_count` rows. Thread-safe."""

    def __init__(
        self, dataset: AdhocDataset, max_row_count: int, max_stored_row_count: int = MAX_STORED_ROW_COUNT
    ) -> None:
        self._dataset = dataset
        self._is_stored = max_row_count <= max_stored_row_count
        kind = "TABLE" if self._is_stored else "VIEW"
        with dataset.create_cursor() as cursor:
            cursor.execute(f"""
                SET preserve_insertion_order = false;
                CREATE OR REPLACE TABLE customers AS FROM generate_customers({dataset.seed});
                CREATE {kind} claims AS {select_chunks(dataset.select_claims, range(dataset.claim_count))};
                CREATE {kind} all_shipments AS {select_chunks(dataset.select_shipments, range(max_row_count))}""")

    def count_generated_rows(self, request: AdhocRequest, row_count: int) -> int:
        """Returns the rows that compute_result generates for the same arguments."""
        if self._is_stored:
            return 0
        shipment_count = len(request.listed_rows or self._find_rows(request, row_count))
        return shipment_count + self._dataset.claim_count * ("wh.claims" in request.sql)

    def compute_result(self, request: AdhocRequest, row_count: int) -> QueryResult:
        """Runs `request` on the version with `row_count` shipments."""
        dataset = self._dataset
        if self._is_stored:
            shipments = f"FROM all_shipments WHERE shipment_id < {dataset.get_shipment_id_limit(row_count)}"
        elif request.listed_rows:
            shipments = f"FROM {dataset.select_listed_shipments(request.listed_rows)}"
        else:
            shipments = select_chunks(dataset.select_shipments, self._find_rows(request, row_count))
        with dataset.create_cursor() as cursor:
            cursor.execute(f"CREATE TEMPORARY VIEW shipments AS {shipments}")
            return fetch_result(cursor, request.render_sql().replace(" wh.", " "))

    def _find_rows(self, request: AdhocRequest, row_count: int) -> range:
        """Returns the rows that arrived early and late enough to have been shipped in the request's period."""
        if not request.period:
            return range(row_count)

        def find_row(day: date) -> int:
            return self._dataset.find_row((END_DATE - day).days) if day < END_DATE else row_count

        begin_date = request.period[0] - timedelta(days=1)  # A row's index gives its arrival time only approximately.
        return range(find_row(begin_date), find_row(request.period[1] + timedelta(days=MAX_LATE_DAYS + 1)))
