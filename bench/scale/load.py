"""Generates and loads this host's share of the freight tables. Run it on all loading hosts at once."""

import time
from pathlib import Path

from bench.dense.dataset import SORTED_RUN_LAYOUT, DenseDataset
from bench.freight.dataset import SHIPMENT_TABLE_LAYOUT
from bench.scale.commands import run_splitplan
from bench.scale.options import add_host_arguments, create_argument_parser, create_dataset


def load_and_delete_files(table_name: str, paths: list[Path], *arguments: str) -> None:
    batch_id = f"{paths[0].parent.name}-{paths[0].stem}"
    run_splitplan("load", table_name, *paths, "--create", "--batch-id", batch_id, *arguments)
    for path in paths:
        path.unlink()


def main() -> None:
    parser = create_argument_parser(__doc__)
    add_host_arguments(parser)
    parser.add_argument("--load-row-count", type=int, default=64_000_000, help="rows that one load sorts and commits")
    parser.add_argument("--arrival-order", action="store_true", help="divide a slice by time, not into sorted runs")
    parser.add_argument("--memory-limit", help="passed to `splitplan load`")
    options = parser.parse_args()
    dataset = create_dataset(options)

    def list_ranges(row_count: int, range_row_count: int) -> list[tuple[int, int]]:
        begin_rows = range(0, row_count, range_row_count)[options.host_index :: options.host_count]
        return [(begin_row, min(begin_row + range_row_count, row_count)) for begin_row in begin_rows]

    start_time = time.monotonic()
    if options.host_index == 0:
        load_and_delete_files("customers", [dataset.generate_customers()])
    for row_range in list_ranges(dataset.claim_count, min(options.load_row_count, 4_000_000)):
        load_and_delete_files("claims", [dataset.generate_claims(*row_range)])
    if isinstance(dataset, DenseDataset) and not options.arrival_order:
        layout, loads = SORTED_RUN_LAYOUT, dataset.list_sorted_run_loads(options.load_row_count)
    else:
        layout, loads = SHIPMENT_TABLE_LAYOUT, dataset.list_shipment_loads(options.load_row_count)
    memory_arguments = ["--memory-limit", options.memory_limit] if options.memory_limit else []
    for generate_files in loads[options.host_index :: options.host_count]:
        load_and_delete_files("shipments", generate_files(), *layout.list_load_arguments(), *memory_arguments)
    print(f"load_seconds={time.monotonic() - start_time:.0f}")


if __name__ == "__main__":
    main()
