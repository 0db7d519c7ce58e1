"""Copies the cluster's query history to a file, from which bench.scale.report takes the critical paths."""

import argparse
import os
from pathlib import Path

from harness.cluster import connect_warehouse, quote_literal

PROFILES_FILE_SUFFIX = ".profiles.parquet"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("phase_index", type=int)
    options = parser.parse_args()
    path = options.output_directory / f"{options.phase_index}{PROFILES_FILE_SUFFIX}"
    connect_warehouse(os.environ["SPLITPLAN_ENDPOINT"], os.environ["SPLITPLAN_TOKEN"]).execute(f"""
        COPY (SELECT * EXCLUDE (plan, operators) FROM splitplan_query_history())
        TO {quote_literal(path)} (COMPRESSION zstd)""")


if __name__ == "__main__":
    main()
