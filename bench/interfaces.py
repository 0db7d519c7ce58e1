"""Times each client interface and `load` alternately with plain DuckDB, against a local cluster."""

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
from bench.freight.dataset import FULL_DAY_COUNT, FreightDataset
from bench.testbed import get_cpu_seconds
from harness.cluster import (
    BINARY_PATH,
    BUILD_DIRECTORY,
    EXTENSION_PATH,
    connect_plain_duckdb,
    quote_literal,
    run_cluster,
)
from harness.terminal import open_terminal, read_until

SqlRunner = Callable[[str], object]
Interfaces = dict[str, tuple[SqlRunner, SqlRunner]]  # splitplan's and plain DuckDB's, by name.
DUCKDB_PATH = BUILD_DIRECTORY / "libexec" / "duckdb"
JOIN_AND_LOAD_PAIR_COUNT = 6
SECONDS_PER_MIN_PAIR = 0.25  # Faster actions run more pairs than the minimum.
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


def run_script(command: Sequence[str | Path], sql: str) -> None:
    """Runs a file of several statements, which stores the result of `sql` in a table and prints it."""
    *settings, query = sql.split(";")
    with tempfile.NamedTemporaryFile("w") as script:
        print(*settings, f"CREATE TABLE result AS {query}", "FROM result;", sep=";\n", file=script, flush=True)
        run_program(*command, "-f", script.name)


@contextmanager
def open_interfaces() -> Iterator[Interfaces]:
    attach_sql = f"LOAD {quote_literal(EXTENSION_PATH)}; ATTACH 'splitplan:' AS wh"
    with (
        open_shell(BINARY_PATH, "sql") as shell,
        open_shell(DUCKDB_PATH, "-unsigned", "-cmd", attach_sql) as stock_shell,
        open_shell(DUCKDB_PATH) as plain_shell,
        splitplan.connect(extension_path=EXTENSION_PATH) as connection,
        connect_plain_duckdb() as plain_connection,
    ):
        connection.execute("SET enable_progress_bar = false")
        yield {
            "Shell": (shell, plain_shell),
            "Stock shell": (stock_shell, plain_shell),
            "`sql -c`": (partial(run_program, BINARY_PATH, "sql", "-c"), partial(run_program, DUCKDB_PATH, "-c")),
            "`sql -f`": (partial(run_script, [BINARY_PATH, "sql"]), partial(run_script, [DUCKDB_PATH])),
            "Python": (
                lambda sql: connection.execute(sql).fetchall(),
                lambda sql: plain_connection.execute(sql).fetchall(),
            ),
        }


def compare_query(interfaces: Interfaces, label: str, sql: str, plain_sql: str, min_pair_count: int) -> None:
    run_sql, run_plain_sql = interfaces["Python"]
    assert run_sql(f"{sql} ORDER BY ALL") == run_plain_sql(f"{plain_sql} ORDER BY ALL"), sql
    for name, (run_sql, run_plain_sql) in interfaces.items():
        print_comparison(
            f"{label} | {name}", (partial(run_sql, sql), partial(run_plain_sql, plain_sql)), min_pair_count
        )


def convert_file(source_path: Path, path: Path, options: str) -> Path:
    with connect_plain_duckdb() as connection:
        connection.execute(f"COPY (FROM {quote_literal(source_path)}) TO {quote_literal(path)} ({options})")
    return path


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
    parser.add_argument("--row-count", type=int, default=10_000_000, help="rows of the shipments table")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--day-count", type=int, default=FULL_DAY_COUNT, help="days of the large file")
    parser.add_argument("--local-pair-count", type=int, default=30, help="minimum for each local-only comparison")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data")
    options = parser.parse_args()
    dataset = FreightDataset(options.data_directory, options.row_count, options.seed)
    csv_paths = [dataset.generate_route_plan(0), dataset.generate_daily_plan(options.day_count)]
    shipments = f"read_parquet([{', '.join(map(quote_literal, dataset.generate_tables()['shipments']))}])"
    with (
        tempfile.TemporaryDirectory(dir=dataset.directory) as directory,
        run_cluster(Path(directory, "cluster"), "--workers", 2, "--worker-threads", 2) as cluster,
    ):
        dataset.load_tables(cluster)
        os.environ.update(cluster.get_environment(), XDG_CACHE_HOME=directory)
        converted_paths = [
            convert_file(csv_paths[0], Path(directory, "route_plan.parquet"), "FORMAT parquet"),
            convert_file(csv_paths[0], Path(directory, "quoted_plan.csv"), "FORCE_QUOTE *"),
        ]
        print("| Job | File | Interface | Pairs | splitplan, ms | DuckDB, ms | Wall time ratio | CPU time ratio |")
        with open_interfaces() as interfaces:
            # The local queries run first, because a join fills the file cache.
            for path in converted_paths + csv_paths:
                sql = LOCAL_SQL.format(plan=quote_literal(path))
                compare_query(interfaces, f"Local | {path.name}", sql, sql, options.local_pair_count)
            for path in csv_paths:
                sql, plain_sql = (
                    JOIN_SQL.format(plan=quote_literal(path), shipments=table) for table in ("wh.shipments", shipments)
                )
                sql = f"SET splitplan_result_cache = false; {sql}"
                compare_query(interfaces, f"Join | {path.name}", sql, plain_sql, JOIN_AND_LOAD_PAIR_COUNT)
        compare_loads(csv_paths, Path(directory, "plain.duckdb"))


if __name__ == "__main__":
    main()
