"""Computes expected results with plain DuckDB, from the generated files."""

from bench.workload import Request, Workload
from harness.cluster import connect_plain_duckdb
from harness.results import QueryResult, assert_results_equal, fetch_result


class ReferenceDatabase:
    """Holds every version of the tables in memory: a version is a prefix of the fact table's row ids."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._batch_count = 0
        self._connection = connect_plain_duckdb(temp_directory=str(workload.directory / "reference-spill"))
        self._connection.execute("CREATE SCHEMA wh")
        for name, paths in workload.generate_tables().items():
            self._connection.execute(f"CREATE TABLE wh.{name} AS FROM read_parquet(?)", [list(map(str, paths))])
        if workload.fact_table_name:
            self._connection.execute(f"""
                ALTER TABLE wh.{workload.fact_table_name} RENAME TO all_fact_rows;
                CREATE VIEW wh.{workload.fact_table_name} AS
                FROM wh.all_fact_rows WHERE {workload.row_id_column} < getvariable('row_count')""")

    def add_batches(self, batch_count: int) -> None:
        """Makes the versions with up to `batch_count` appended batches available."""
        while self._batch_count < batch_count:
            path = self._workload.generate_batch(self._batch_count)
            self._connection.execute("INSERT INTO wh.all_fact_rows FROM read_parquet(?)", [str(path)])
            self._batch_count += 1

    def compute_result(self, request: Request, row_count: int) -> QueryResult:
        """Runs `request` on the version with `row_count` fact rows. Thread-safe."""
        with self._connection.cursor() as cursor:
            cursor.execute(f"SET enable_progress_bar = false; SET VARIABLE row_count = {row_count}")
            return fetch_result(cursor, request.render_sql())

    def check_result(self, result: QueryResult, request: Request, row_count: int) -> None:
        expected = self.compute_result(self._workload.get_reference_request(request), row_count)
        try:
            assert_results_equal(result, expected)
        except AssertionError as error:
            raise AssertionError(f"wrong answer at row_count={row_count}: {error}\n{request.render_sql()}") from None
