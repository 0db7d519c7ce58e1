"""Times the shell, `sql -c`, Python and `load` of the importable splitplan package, alternately with plain DuckDB.

The cluster of the environment or default profile must have the table `shipments`, loaded from the Parquet files.
"""

import argparse
import math
import operator
import os
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import psutil

import splitplan
from bench.testbed import get_cpu_seconds
from harness.cluster import connect_plain_duckdb, quote_literal
from harness.terminal import open_terminal, read_until
from splitplan.installation import BINARY_PATH, NATIVE_DIRECTORY

SqlRunner = Callable[[str], object]
DUCKDB_PATH = NATIVE_DIRECTORY / "libexec" / "duckdb"
JOIN_AND_LOAD_PAIR_COUNT = 6
SECONDS_PER_MIN_PAIR = 1  # Faster actions run more pairs than the minimum.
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


def measure_cpu_seconds(shell_pids: Sequence[int]) -> float:
    """Returns the CPU time of this process, of its finished children and of the open shells."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return children.ru_utime + children.ru_stime + get_cpu_seconds([os.getpid(), *shell_pids])


def format_ratio(samples: Sequence[float], plain_samples: Sequence[float]) -> str:
    """Formats the median of the pairs' ratios, and its 95% confidence interval from their order statistics."""
    ratios = sorted(map(operator.truediv, samples, plain_samples))
    rank = max(0, math.floor((len(ratios) - 1.96 * math.sqrt(len(ratios)) - 1) / 2))
    return f"{statistics.median(ratios):.3f} ({ratios[rank]:.3f} to {ratios[-1 - rank]:.3f})"


def print_comparison(label: str, actions: Sequence[Callable[[], object]], min_pair_count: int) -> None:
    """`actions` are splitplan's and plain DuckDB's. They run in pairs, in alternating order."""
    shell_pids = [child.pid for child in psutil.Process().children()]
    wall_ms: list[list[float]] = [[], []]
    cpu_ms: list[list[float]] = [[], []]
    deadline = time.monotonic() + min_pair_count * SECONDS_PER_MIN_PAIR
    while len(wall_ms[0]) < min_pair_count or time.monotonic() < deadline:
        for index in (0, 1, 1, 0):
            start_cpu_seconds, start_time = measure_cpu_seconds(shell_pids), time.monotonic()
            actions[index]()
            wall_ms[index].append(1000 * (time.monotonic() - start_time))
            cpu_ms[index].append(1000 * (measure_cpu_seconds(shell_pids) - start_cpu_seconds))
    medians = (f"{statistics.median(samples):,.1f}" for samples in wall_ms)
    cells = label, str(len(wall_ms[0])), *medians, format_ratio(*wall_ms), format_ratio(*cpu_ms)
    print(f"| {' | '.join(cells)} |", flush=True)


def compare_queries(csv_paths: Sequence[Path], parquet_glob: str, local_pair_count: int) -> None:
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
        for job_name, template, pair_count in (
            ("Local", LOCAL_SQL, local_pair_count),
            ("Join", JOIN_SQL, JOIN_AND_LOAD_PAIR_COUNT),
        ):
            for path in csv_paths:
                sql = template.format(plan=quote_literal(path), shipments="wh.shipments")
                plain_sql = template.format(plan=quote_literal(path), shipments=quote_literal(parquet_glob))
                if template == JOIN_SQL:
                    sql = f"SET splitplan_result_cache = false; {sql}"
                run_sql, run_plain_sql = interfaces["Python"]
                assert run_sql(f"{sql} ORDER BY ALL") == run_plain_sql(f"{plain_sql} ORDER BY ALL"), sql
                for name, (run_sql, run_plain_sql) in interfaces.items():
                    actions = partial(run_sql, sql), partial(run_plain_sql, plain_sql)
                    print_comparison(f"{job_name} | {path.name} | {name}", actions, pair_count)


def compare_loads(csv_paths: Sequence[Path], database_path: Path) -> None:
    table_name = f"timing_{os.urandom(8).hex()}"
    for path in csv_paths:
        create_sql = f"CREATE OR REPLACE TABLE {table_name} AS FROM {quote_literal(path)}"
        actions = (
            partial(run_program, BINARY_PATH, "load", table_name, path, "--create"),
            partial(run_program, DUCKDB_PATH, database_path, "-c", create_sql),
        )
        print_comparison(f"Load | {path.name} | `load`", actions, JOIN_AND_LOAD_PAIR_COUNT)
        run_program(BINARY_PATH, "table", "drop", table_name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parquet_glob", help="the files of the table shipments")
    parser.add_argument("csv_paths", type=Path, nargs="+", help="files with the columns route_id and region")
    parser.add_argument("--local-pair-count", type=int, default=30, help="minimum for each local-only comparison")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        os.environ["XDG_CACHE_HOME"] = temporary_directory
        print(
            "| Job | File | Interface | Pairs | splitplan, ms | DuckDB, ms | Wall time ratio | Client CPU time ratio |"
        )
        compare_queries(options.csv_paths, options.parquet_glob, options.local_pair_count)
        compare_loads(options.csv_paths, Path(temporary_directory) / "plain.duckdb")


if __name__ == "__main__":
    main()
