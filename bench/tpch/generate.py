"""Writes TPC-H's tables and queries to DATA_DIRECTORY/tpch, for `--workload tpch-remote` and `tpch-hybrid`.

Run it in an environment of its own with conda-forge's python-duckdb=1.1.3, which has the tpch extension built in.
"""

import argparse
import functools
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import duckdb


def generate_part(directory: Path, scale_factor: float, part_count: int, part_index: int) -> None:
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        connection.execute("SET enable_progress_bar = false")
        parts = f", children = {part_count}, step = {part_index}" if part_count > 1 else ""
        connection.execute(f"CALL dbgen(sf = {scale_factor}{parts})")
        for (name,) in connection.execute("SHOW TABLES").fetchall():
            connection.table(name).write_parquet(str(directory / f"{name}.{part_index:03}.parquet"), compression="zstd")
        if part_index == 0:
            for number, sql in connection.execute("FROM tpch_queries()").fetchall():
                (directory / f"q{number:02}.sql").write_text(sql)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--scale-factor", type=float, default=3)
    parser.add_argument("--part-count", type=int, default=1, help="a process holds one part in memory")
    parser.add_argument("--process-count", type=int, default=1, help="parts to generate concurrently")
    options = parser.parse_args()
    directory = options.data_directory / "tpch"
    directory.mkdir(parents=True)
    with ProcessPoolExecutor(options.process_count) as executor:
        write_part = functools.partial(generate_part, directory, options.scale_factor, options.part_count)
        list(executor.map(write_part, range(options.part_count)))


if __name__ == "__main__":
    main()
