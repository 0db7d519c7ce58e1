"""The retail data set and analyst queries of tests/sql/retail.

A query starts with a line `-- NAME`, or `-- NAME keys_only` if the cluster needs only join keys and opaque ids for it.
Its last statement yields the result, whose order is significant if the last line starts with ORDER BY.
"""

import re
import zlib
from contextlib import chdir
from dataclasses import dataclass
from pathlib import Path

import duckdb

from harness.cluster import REPOSITORY_ROOT, LocalCluster, connect_plain_duckdb

SQL_DIRECTORY = REPOSITORY_ROOT / "tests" / "sql" / "retail"


@dataclass
class AnalystQuery:
    name: str
    sql: str
    is_keys_only: bool

    @property
    def is_ordered(self) -> bool:
        return self.sql.splitlines()[-1].startswith("ORDER BY")


def read_queries() -> list[AnalystQuery]:
    return [
        AnalystQuery(name, sql, bool(flag))
        for path in sorted(SQL_DIRECTORY.glob("queries/*.sql"))
        for name, flag, sql in re.findall(r"^-- (\w+)( keys_only)?\n((?:.+\n)+)", path.read_text(), re.MULTILINE)
    ]


def create_data_set(cluster: LocalCluster, directory: Path) -> None:
    """Loads the remote tables into `cluster`; writes the analyst's files and reference.duckdb to `directory`."""
    with chdir(directory), connect_plain_duckdb(threads=4) as connection:
        connection.execute("ATTACH 'reference.duckdb' AS wh")
        for file_name in ("remote_tables.sql", "local_files.sql"):
            connection.execute((SQL_DIRECTORY / file_name).read_text())
        for (table_name,) in connection.execute("SHOW TABLES FROM wh").fetchall():
            connection.execute(f"COPY wh.{table_name} TO 'table.parquet'")
            cluster.load_files(table_name, "table.parquet", "--create")


def register_udf(connection: duckdb.DuckDBPyConnection) -> duckdb.DuckDBPyConnection:
    def compute_checksum(text: str) -> int:
        return zlib.crc32(text.encode())

    return connection.create_function("compute_checksum", compute_checksum)
