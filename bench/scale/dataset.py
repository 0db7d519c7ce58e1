"""The freight data set for runs on many machines, each of which generates only its own part."""

import argparse
from pathlib import Path

import duckdb

from bench.freight.dataset import FreightDataset
from harness.cluster import BUILD_DIRECTORY


class ScaleDataset(FreightDataset):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.data_directory / "scale", options.row_count, options.seed)
        self._connection.execute((Path(__file__).parent / "generate.sql").read_text())

    def create_cursor(self) -> duckdb.DuckDBPyConnection:
        """Returns a connection to plain DuckDB that has the generator's macros."""
        return self._connection.cursor().execute("SET enable_progress_bar = false")


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--row-count", type=int, required=True, help="rows of the shipments table")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data and the traffic")
    parser.add_argument("--scenario-count", type=int, default=240, help="cost of the five-minute queries")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data", help="holds generated files")
    return parser


def add_host_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host-count", type=int, default=1, help="hosts that run this command")
    parser.add_argument("--host-index", type=int, default=0, help="this host's index among them")
