"""Generates the freight data set as files and loads it into a cluster."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import LocalCluster, connect_plain_duckdb, quote_literal

SHIPMENT_FILE_ROWS = 2_000_000
SHIPMENT_LAYOUT = ("--partition-by", "date_trunc('month', shipped_at)", "--cluster-by", "route_id")
# The day count at which the daily plan is a CSV file of about 2 GB.
FULL_DAY_COUNT = 540


class FreightDataset:
    """Each file is generated on first use and kept in a subdirectory of `parent_directory`. Thread-safe."""

    def __init__(self, parent_directory: Path, row_count: int, seed: int, batch_row_count: int = 10_000) -> None:
        self.directory = parent_directory.resolve() / f"freight-{row_count}-{seed}"
        self.directory.mkdir(parents=True, exist_ok=True)
        self.row_count = row_count
        self.claim_count = row_count // 50
        self.batch_row_count = batch_row_count
        self.seed = seed
        self._connection = connect_plain_duckdb()
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())

    def generate_tables(self) -> dict[str, list[Path]]:
        """Returns the Parquet files of each remote table."""
        return {
            "shipments": self.generate_shipment_files(0, self.row_count),
            "claims": [self.generate_claims(0, self.claim_count)],
            "customers": [self.generate_customers()],
        }

    def generate_shipment_files(self, begin_row: int, end_row: int) -> list[Path]:
        begin_rows = range(begin_row, end_row, SHIPMENT_FILE_ROWS)
        with ThreadPoolExecutor() as executor:
            return list(executor.map(self._generate_shipments, begin_rows, [*begin_rows[1:], end_row]))

    def generate_claims(self, begin_row: int, end_row: int) -> Path:
        suffix = "" if (begin_row, end_row) == (0, self.claim_count) else f"_{begin_row}_{end_row}"
        source = f"generate_claims({begin_row}, {end_row}, {self.row_count}, {self.seed})"
        return self._generate_file(f"claims{suffix}.parquet", source)

    def generate_customers(self) -> Path:
        return self._generate_file("customers.parquet", f"generate_customers({self.seed})")

    def get_row_count(self, batch_count: int) -> int:
        """Returns the number of shipments after `batch_count` appends. Their ids are consecutive from 0."""
        return self.row_count + batch_count * self.batch_row_count

    def generate_batch(self, batch_index: int) -> Path:
        return self._generate_shipments(self.get_row_count(batch_index), self.get_row_count(batch_index + 1))

    def generate_route_plan(self, analyst: int) -> Path:
        return self._generate_file(f"route_plan_{analyst}.csv", f"generate_route_plan({analyst}::BIGINT, {self.seed})")

    def generate_route_plans(self, analysts: Iterable[int]) -> list[Path]:
        with ThreadPoolExecutor() as executor:
            return list(executor.map(self.generate_route_plan, analysts))

    def generate_daily_plan(self, day_count: int = FULL_DAY_COUNT) -> Path:
        return self._generate_file(f"daily_plan_{day_count}.csv", f"generate_daily_plan(0, {day_count}, {self.seed})")

    def load_tables(self, cluster: LocalCluster, is_clustered: bool = True) -> int:
        """Creates the three tables and returns the snapshot id that contains them."""
        layout = SHIPMENT_LAYOUT if is_clustered else SHIPMENT_LAYOUT[:2]
        return max(
            cluster.load_files(name, *paths, "--create", *(layout if name == "shipments" else ()))["snapshot_id"]
            for name, paths in self.generate_tables().items()
        )

    def _generate_shipments(self, begin_row: int, end_row: int) -> Path:
        source = f"generate_shipments({begin_row}, {end_row}, {self.row_count}, {self.seed})"
        return self._generate_file(f"shipments_{begin_row}_{end_row}.parquet", source)

    def _generate_file(self, file_name: str, source: str) -> Path:
        path = self.directory / file_name
        if not path.exists():
            compression = "zstd" if path.suffix == ".parquet" else "none"
            with self._connection.cursor() as cursor:
                options = f"COMPRESSION '{compression}', USE_TMP_FILE true"
                cursor.execute(f"COPY (FROM {source}) TO {quote_literal(path)} ({options})")
        return path
