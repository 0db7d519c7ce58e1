"""TPC-H, from the files that bench/tpch/generate.py wrote. It has no writer, so it runs only one query at a time."""

import random
import re
from dataclasses import dataclass
from pathlib import Path

from bench.workload import Query, Request, TableLayout, Workload
from harness.cluster import quote_literal

LARGE_TABLE_NAMES = ("lineitem", "orders", "partsupp")
SMALL_TABLE_NAMES = ("customer", "part", "supplier", "nation", "region")
TABLE_NAME_PATTERN = re.compile(rf"\b({'|'.join(LARGE_TABLE_NAMES + SMALL_TABLE_NAMES)})\b")
# A list of tables with optional aliases. Elsewhere, `nation` is also the name of a column.
TABLE_LIST_PATTERN = re.compile(r"\b(FROM|JOIN)\s+(\w+( \w+)?,\s*)*\w+")


@dataclass(frozen=True)
class TpchRequest(Request):
    local_paths: dict[str, Path]

    def substitute_literals(self) -> str:
        return self.query.template

    def get_local_paths(self) -> dict[str, Path]:
        return self.local_paths


class TpchWorkload(Workload):
    """With `has_local_tables`, the tables of SMALL_TABLE_NAMES are local Parquet files. Tables keep dbgen's order."""

    def __init__(self, parent_directory: Path, row_count: int, seed: int, has_local_tables: bool) -> None:
        self._source_directory = parent_directory.resolve() / "tpch"
        if not (self._source_directory / "q01.sql").exists():
            raise FileNotFoundError(f"{self._source_directory} has no q01.sql; run bench/tpch/generate.py first")
        super().__init__(self._source_directory / ("hybrid" if has_local_tables else "remote"), row_count, seed)
        self._local_table_names = SMALL_TABLE_NAMES if has_local_tables else ()

    def generate_tables(self) -> dict[str, list[Path]]:
        names = [name for name in LARGE_TABLE_NAMES + SMALL_TABLE_NAMES if name not in self._local_table_names]
        return {name: sorted(self._source_directory.glob(f"{name}.*.parquet")) for name in names}

    def get_table_layout(self, table_name: str) -> TableLayout:
        return TableLayout()

    def generate_fact_rows(self, begin_row: int, end_row: int) -> Path:
        raise ValueError("TPC-H has no writer; run it with bench.single_query")

    def list_queries(self) -> list[Query]:
        def qualify_name(match: re.Match[str]) -> str:
            return f"'{match[0]}.parquet'" if match[0] in self._local_table_names else f"wh.{match[0]}"

        def qualify_names(sql: str) -> str:
            return TABLE_LIST_PATTERN.sub(lambda match: TABLE_NAME_PATTERN.sub(qualify_name, match[0]), sql)

        paths = sorted(self._source_directory.glob("q*.sql"))
        return [Query(path.stem, 1, qualify_names(path.read_text())) for path in paths]

    def draw_request(self, query: Query, analyst: int, generator: random.Random) -> TpchRequest:
        sources = {f"{name}.parquet": self._source_directory / f"{name}.*.parquet" for name in self._local_table_names}
        return TpchRequest(
            query, {name: self._generate_file(name, quote_literal(path)) for name, path in sources.items()}
        )
