"""Times the shell, `sql -c`, Python and `load` of the importable splitplan package, alternately with plain DuckDB.

The cluster of the environment or default profile must have the table `shipments`, loaded from the Parquet files.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import splitplan
from harness.cluster import connect_plain_duckdb, quote_literal
from harness.terminal import open_terminal, read_until
from splitplan.installation import BINARY_PATH, NATIVE_DIRECTORY

SqlRunner = Callable[[str], object]
DUCKDB_PATH = NATIVE_DIRECTORY / "libexec" / "duckdb"
RUN_COUNT = 3
MIN_RUN_SECONDS = 1
LOCAL_SQL = "SELECT region, count(*), max(route_id) FROM {plan} GROUP BY ALL"
JOIN_SQL = "SELECT count(*), sum(charge_usd) FROM {shipments} WHERE route_id IN (SELECT route_id FROM {plan})"


def run_program(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


@contextmanager
def open_shell(*command: str | Path) -> Iterator[SqlRunner]:
    with open_terminal(command, {**os.environ, "DUCKDB_HISTORY": os.environ["XDG_CACHE_HOME"] + "/history"}) as (
        _,
        terminal,
    ):

        def run_sql(sql: str) -> None:
            os.write(terminal, f"{sql};\r".encode())
            read_until(terminal, "┘.*D ")

        read_until(terminal, "D ")
        yield run_sql


def print_comparison(label: str, actions: Sequence[Callable[[], object]]) -> None:
    """`actions` are splitplan's and plain DuckDB's. A run alternates them for MIN_RUN_SECONDS and takes the medians."""
    runs = []
    for _ in range(RUN_COUNT):
        durations_ms: list[list[float]] = [[], []]
        deadline = time.monotonic() + MIN_RUN_SECONDS
        while time.monotonic() < deadline:
            for action, samples in zip(actions, durations_ms, strict=True):
                start_time = time.monotonic()
                action()
                samples.append(1000 * (time.monotonic() - start_time))
        runs.append([statistics.median(samples) for samples in durations_ms])
    splitplan_ms, duckdb_ms = map(statistics.median, zip(*runs, strict=True))
    ratios = ", ".join(f"{run[0] / run[1]:.2f}" for run in runs)
    print(f"| {label} | {splitplan_ms:,.1f} | {duckdb_ms:,.1f} | {ratios} |", flush=True)


def compare_queries(csv_paths: Sequence[Path], parquet_glob: str) -> None:
    with (
        open_shell(BINARY_PATH, "sql") as shell,
        open_shell(DUCKDB_PATH) as plain_shell,
        splitplan.connect() as connection,
        connect_plain_duckdb() as plain_connection,
    ):
        connection.execute("SET enable_progress_bar = false")
        interfaces: dict[str, tuple[SqlRunner, SqlRunner]] = {
            "Shell": (shell, plain_shell),
            "`sql -c`": (partial(run_program, BINARY_PATH, "sql", "-c"), partial(run_program, DUCKDB_PATH, "-c")),
            "Python": (
                lambda sql: connection.execute(sql).fetchall(),
                lambda sql: plain_connection.execute(sql).fetchall(),
            ),
        }
        # The local queries run first, because a join fills the file cache.
        for query_name, template in (("Local", LOCAL_SQL), ("Join", JOIN_SQL)):
            for path in csv_paths:
                sql = template.format(plan=quote_literal(path), shipments="wh.shipments")
                plain_sql = template.format(plan=quote_literal(path), shipments=quote_literal(parquet_glob))
                run_sql, run_plain_sql = interfaces["Python"]
                assert run_sql(f"{sql} ORDER BY ALL") == run_plain_sql(f"{plain_sql} ORDER BY ALL"), sql
                for name, (run_sql, run_plain_sql) in interfaces.items():
                    actions = partial(run_sql, sql), partial(run_plain_sql, plain_sql)
                    print_comparison(f"{query_name} | {path.name} | {name}", actions)


def compare_loads(csv_paths: Sequence[Path], database_path: Path) -> None:
    table_name = f"timing_{os.urandom(8).hex()}"
    for path in csv_paths:
        create_sql = f"CREATE OR REPLACE TABLE {table_name} AS FROM {quote_literal(path)}"
        actions = (
            partial(run_program, BINARY_PATH, "load", table_name, path, "--create"),
            partial(run_program, DUCKDB_PATH, database_path, "-c", create_sql),
        )
        print_comparison(f"Load | {path.name} | `load`", actions)
        run_program(BINARY_PATH, "table", "drop", table_name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parquet_glob", help="the files of the table shipments")
    parser.add_argument("csv_paths", type=Path, nargs="+", help="files with the columns route_id and region")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        os.environ["XDG_CACHE_HOME"] = temporary_directory
        print("| Job | File | Interface | splitplan, ms | DuckDB, ms | Ratio in each run |")
        compare_queries(options.csv_paths, options.parquet_glob)
        compare_loads(options.csv_paths, Path(temporary_directory) / "plain.duckdb")


if __name__ == "__main__":
    main()
