"""Computes expected results with plain DuckDB, from the generated files."""

from bench.freight.dataset import FreightDataset
from bench.freight.workload import Request
from harness.cluster import connect_plain_duckdb
from harness.results import QueryResult, fetch_result


class ReferenceDatabase:
    """Holds every version of the tables in memory: a version is a prefix of the shipment ids."""

    def __init__(self, dataset: FreightDataset) -> None:
        self._dataset = dataset
        self._batch_count = 0
        self._connection = connect_plain_duckdb(temp_directory=str(dataset.directory / "reference-spill"))
        self._connection.execute("CREATE SCHEMA wh")
        for name, paths in dataset.generate_tables().items():
            self._connection.execute(f"CREATE TABLE wh.{name} AS FROM read_parquet(?)", [list(map(str, paths))])
        self._connection.execute("""
            ALTER TABLE wh.shipments RENAME TO all_shipments;
            CREATE VIEW wh.shipments AS FROM wh.all_shipments WHERE shipment_id < getvariable('row_count')""")

    def add_batches(self, batch_count: int) -> None:
        """Makes the versions with up to `batch_count` appended batches available."""
        while self._batch_count < batch_count:
            path = self._dataset.generate_batch(self._batch_count)
            self._connection.execute("INSERT INTO wh.all_shipments FROM read_parquet(?)", [str(path)])
            self._batch_count += 1

    def compute_result(self, request: Request, row_count: int) -> QueryResult:
        """Runs `request` on the version with `row_count` shipments. Thread-safe."""
        with self._connection.cursor() as cursor:
            cursor.execute(f"SET enable_progress_bar = false; SET VARIABLE row_count = {row_count}")
            return fetch_result(cursor, request.render_sql())
