"""The command-line options that select a data set and a host's share of the work."""

import argparse
from pathlib import Path

from bench.dense.dataset import DenseDataset
from bench.freight.dataset import FULL_DAY_COUNT
from bench.scale.dataset import ScaleDataset
from harness.cluster import BUILD_DIRECTORY


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    size = parser.add_mutually_exclusive_group(required=True)
    size.add_argument("--row-count", type=int, help="rows of the shipments table")
    size.add_argument("--slice", type=int, metavar="N", help="the slice 1/N of the dense data set")
    parser.add_argument("--full-rate", action="store_true", help="with --slice, each commit has the rows of all routes")
    parser.add_argument("--plan-day-count", type=int, default=FULL_DAY_COUNT, help="days in q08's file; at least 122")
    parser.add_argument("--seed", type=int, default=1, help="seed of the data and the traffic")
    parser.add_argument("--scenario-count", type=int, default=240, help="cost of the five-minute queries")
    parser.add_argument("--data-directory", type=Path, default=BUILD_DIRECTORY / "data", help="holds generated files")
    return parser


def add_host_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host-count", type=int, default=1, help="hosts that run this command")
    parser.add_argument("--host-index", type=int, default=0, help="this host's index among them")


def create_dataset(options: argparse.Namespace) -> ScaleDataset:
    dataset = (
        DenseDataset(options.data_directory / "dense", options.slice, options.seed, options.full_rate)
        if options.row_count is None
        else ScaleDataset(options.data_directory / "scale", options.row_count, options.seed)
    )
    dataset.plan_day_count = options.plan_day_count
    return dataset
