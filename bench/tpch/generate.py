"""Writes TPC-H's tables and queries to DATA_DIRECTORY/tpch, for `--workload tpch-remote` and `tpch-hybrid`.

Run it in an environment of its own with conda-forge's python-duckdb=1.1.3, which has the tpch extension built in.
"""

import argparse
from pathlib import Path

import duckdb


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--scale-factor", type=float, default=3)
    parser.add_argument("--part-count", type=int, default=1, help="parts to generate in turn, to bound the memory")
    options = parser.parse_args()
    directory = options.data_directory / "tpch"
    directory.mkdir(parents=True)
    for part_index in range(options.part_count):
        with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
            parts = f", children = {options.part_count}, step = {part_index}" if options.part_count > 1 else ""
            connection.execute(f"CALL dbgen(sf = {options.scale_factor}{parts})")
            for (name,) in connection.execute("SHOW TABLES").fetchall():
                connection.table(name).write_parquet(
                    str(directory / f"{name}.{part_index:03}.parquet"), compression="zstd"
                )
            for number, sql in connection.execute("FROM tpch_queries()").fetchall():
                (directory / f"q{number:02}.sql").write_text(sql)


if __name__ == "__main__":
    main()
