"""What a benchmark defines: its tables, its local files and its queries."""

import random
import re
import threading
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import LocalCluster, connect_plain_duckdb, quote_literal


@dataclass(frozen=True)
class Query:
    name: str
    weight: int  # Proportional to its share of the traffic.
    template: str
    is_short: bool = False


@dataclass(frozen=True)
class Request(ABC):
    """One execution of `query`."""

    query: Query

    @abstractmethod
    def substitute_literals(self) -> str:
        """Returns the query's template with this execution's literals."""

    @abstractmethod
    def get_local_paths(self) -> dict[str, Path]:
        """Maps the file names that the template can contain to this execution's files."""

    def list_read_paths(self) -> list[Path]:
        return [path for name, path in self.get_local_paths().items() if quote_literal(name) in self.query.template]

    def render_sql(self, use_tables: bool = False) -> str:
        """With `use_tables`, the query reads each local file from the table that is named after the file's stem."""
        sql = self.substitute_literals()
        for name, path in self.get_local_paths().items():
            sql = sql.replace(quote_literal(name), path.stem if use_tables else quote_literal(path))
        return sql


@dataclass(frozen=True)
class TableLayout:
    partition_by: str = ""
    cluster_by: str = ""

    def list_load_arguments(self, is_clustered: bool = True) -> list[str]:
        options = {"--partition-by": self.partition_by, "--cluster-by": self.cluster_by if is_clustered else ""}
        return [argument for option in options.items() if option[1] for argument in option]


class Workload(ABC):
    """Each file is generated on first use and kept in `directory`. Thread-safe.

    The writer, if any, appends to the table `fact_table_name`, whose column `row_id_column` is consecutive from 0.
    """

    fact_table_name = ""
    row_id_column = ""
    query_name_pattern = ""
    parquet_options = "COMPRESSION 'zstd'"

    def __init__(self, directory: Path, row_count: int, seed: int, batch_row_count: int = 10_000) -> None:
        self.directory = directory.resolve()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.row_count = row_count
        self.batch_row_count = batch_row_count
        self.seed = seed
        self._connection = connect_plain_duckdb()
        self._file_locks: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)

    @abstractmethod
    def generate_tables(self) -> dict[str, list[Path]]:
        """Returns the Parquet files of each remote table."""

    @abstractmethod
    def get_table_layout(self, table_name: str) -> TableLayout: ...

    @abstractmethod
    def generate_fact_rows(self, begin_row: int, end_row: int) -> Path: ...

    @abstractmethod
    def list_queries(self) -> list[Query]: ...

    @abstractmethod
    def draw_request(self, query: Query, analyst: int, generator: random.Random) -> Request:
        """Draws the literals, and generates the local files of `analyst` that the request reads."""

    def select_queries(self) -> list[Query]:
        queries = [query for query in self.list_queries() if re.search(self.query_name_pattern, query.name)]
        if not queries:
            raise ValueError(f"no query name matches query_name_pattern={self.query_name_pattern!r}")
        return queries

    def list_runaway_queries(self) -> list[Query]:
        return []

    def create_warm_up_request(self, query: Query, analyst: int) -> Request:
        return self.draw_request(query, analyst, random.Random(query.name))

    def list_warm_up_statements(self) -> Sequence[str]:
        """Returns SQL that reads all remote data that a request can read."""
        return [" UNION ALL ".join(f"SELECT max(hash(*COLUMNS(*))) FROM wh.{name}" for name in self.generate_tables())]

    def get_reference_request(self, request: Request) -> Request:
        """Returns a request with the same result, which can be faster in plain DuckDB."""
        return request

    def get_row_count(self, batch_count: int) -> int:
        """Returns the fact table's row count after `batch_count` appends."""
        return self.row_count + batch_count * self.batch_row_count

    def generate_batch(self, batch_index: int) -> Path:
        return self.generate_fact_rows(self.get_row_count(batch_index), self.get_row_count(batch_index + 1))

    def format_peer_append(self, path: Path) -> str:
        """Returns the SQL with which the reference peer commits the batch at `path`."""
        return f"INSERT INTO wh.{self.fact_table_name} FROM {quote_literal(path)}"

    def load_tables(self, cluster: LocalCluster, is_clustered: bool = True) -> int:
        """Creates the remote tables and returns the snapshot id that contains them."""
        snapshot_id = 0
        for name, paths in self.generate_tables().items():
            arguments = self.get_table_layout(name).list_load_arguments(is_clustered)
            snapshot_id = cluster.load_files(name, *paths, "--create", *arguments)["snapshot_id"]
        return snapshot_id

    def _generate_file(self, file_name: str, source: str) -> Path:
        path = self.directory / file_name
        with self._file_locks[file_name]:
            if not path.exists():
                format_options = self.parquet_options if path.suffix == ".parquet" else "COMPRESSION 'none'"
                with self._connection.cursor() as cursor:
                    options = f"{format_options}, USE_TMP_FILE true"
                    cursor.execute("SET enable_progress_bar = false")
                    cursor.execute(f"COPY (FROM {source}) TO {quote_literal(path)} ({options})")
        return path
