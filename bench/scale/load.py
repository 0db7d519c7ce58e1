"""Generates and loads this host's share of the freight tables. Run it on all loading hosts at once."""

import time
from pathlib import Path

from bench.freight.dataset import SHIPMENT_LAYOUT
from bench.scale.commands import run_splitplan
from bench.scale.dataset import ScaleDataset, add_host_arguments, create_argument_parser


def load_and_delete_files(table_name: str, paths: list[Path], *arguments: str) -> None:
    batch_id = f"{paths[0].parent.name}-{paths[0].stem}"
    run_splitplan("load", table_name, *paths, "--create", "--batch-id", batch_id, *arguments)
    for path in paths:
        path.unlink()


def main() -> None:
    parser = create_argument_parser(__doc__)
    add_host_arguments(parser)
    parser.add_argument("--load-row-count", type=int, default=64_000_000, help="rows that one load sorts and commits")
    options = parser.parse_args()
    dataset = ScaleDataset(options)

    def list_ranges(row_count: int, range_row_count: int) -> list[tuple[int, int]]:
        begin_rows = range(0, row_count, range_row_count)[options.host_index :: options.host_count]
        return [(begin_row, min(begin_row + range_row_count, row_count)) for begin_row in begin_rows]

    start_time = time.monotonic()
    if options.host_index == 0:
        load_and_delete_files("customers", [dataset.generate_customers()])
    for row_range in list_ranges(dataset.claim_count, min(options.load_row_count, 4_000_000)):
        load_and_delete_files("claims", [dataset.generate_claims(*row_range)])
    for row_range in list_ranges(dataset.row_count, options.load_row_count):
        load_and_delete_files("shipments", dataset.generate_shipment_files(*row_range), *SHIPMENT_LAYOUT)
    print(f"load_seconds={time.monotonic() - start_time:.0f}")


if __name__ == "__main__":
    main()
