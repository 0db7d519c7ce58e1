"""The freight data set for runs on many machines, each of which generates only its own part."""

import functools
from collections.abc import Callable
from pathlib import Path

import duckdb

from bench.freight.dataset import FreightDataset

TABLE_DAY_COUNT = 730
# The short queries read only the last days.
RECENT_DAY_COUNT = 214


class ScaleDataset(FreightDataset):
    """`select_*` methods return SQL for a FROM clause on a cursor from `create_cursor`."""

    # The files are deleted once they are loaded, and compressing them would take a fifth of a load's CPU time.
    parquet_options = "COMPRESSION 'uncompressed', DICTIONARY_SIZE_LIMIT 16"

    def __init__(self, parent_directory: Path, row_count: int, seed: int) -> None:
        super().__init__(parent_directory, row_count, seed)
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())
        # No row is shipped after its arrival, so the rows before this one precede the last RECENT_DAY_COUNT days.
        self.first_recent_row = row_count * (TABLE_DAY_COUNT - RECENT_DAY_COUNT - 1) // TABLE_DAY_COUNT

    def create_cursor(self) -> duckdb.DuckDBPyConnection:
        """Returns a connection to plain DuckDB that has the generator's macros."""
        return self._connection.cursor().execute("SET enable_progress_bar = false")

    def get_shipment_id_limit(self, row_count: int) -> int:
        """Exactly the first `row_count` rows have a shipment_id below the result."""
        return row_count

    def select_claimed_shipments(self, begin_row: int, end_row: int) -> str:
        """Has the route_id and shipped_at of each claim's shipment."""
        return f"""(SELECT draw_route_id(shipment_id, {self.seed}) AS route_id,
                           draw_shipped_at(shipment_id, {self.row_count}, {self.seed}) AS shipped_at
                    FROM {self.select_claims(begin_row, end_row)})"""

    def list_shipment_loads(self, load_row_count: int) -> list[Callable[[], list[Path]]]:
        """Divides the shipments in arrival order. Each function generates the files of one load."""
        return [
            functools.partial(self.generate_shipment_files, begin_row, min(begin_row + load_row_count, self.row_count))
            for begin_row in range(0, self.row_count, load_row_count)
        ]
