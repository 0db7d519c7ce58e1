"""Generates and loads one loader's share of the freight tables."""

import functools
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.dense.dataset import SORTED_RUN_LAYOUT, DenseDataset
from bench.freight.dataset import SHIPMENT_TABLE_LAYOUT
from bench.scale.commands import run_splitplan
from bench.scale.dataset import ScaleDataset
from bench.scale.hosts import Host
from bench.scale.records import LOADS_FILE_NAME, Record, append_record, read_records
from bench.workload import TableLayout

MAX_CLAIM_LOAD_ROW_COUNT = 4_000_000


@dataclass(frozen=True)
class Load:
    table_name: str
    generate_files: Callable[[], list[Path]]
    layout: TableLayout


def list_loads(dataset: ScaleDataset, load_row_count: int, is_arrival_order: bool = False) -> list[Load]:
    """With `is_arrival_order`, a slice is divided by time into monthly partitions, and not into sorted runs."""

    def generate_claims(begin_row: int) -> list[Path]:
        return [dataset.generate_claims(begin_row, min(begin_row + claim_rows.step, claim_rows.stop))]

    claim_rows = range(0, dataset.claim_count, min(load_row_count, MAX_CLAIM_LOAD_ROW_COUNT))
    if isinstance(dataset, DenseDataset) and not is_arrival_order:
        layout, generators = SORTED_RUN_LAYOUT, dataset.list_sorted_run_loads(load_row_count)
    else:
        layout, generators = SHIPMENT_TABLE_LAYOUT, dataset.list_shipment_loads(load_row_count)
    return [
        *(Load("shipments", generate_files, layout) for generate_files in generators),
        *(Load("claims", functools.partial(generate_claims, begin_row), TableLayout()) for begin_row in claim_rows),
        Load("customers", lambda: [dataset.generate_customers()], TableLayout()),
    ]


def run_load(load: Load, *arguments: str, endpoints: Sequence[str] = ()) -> Record:
    """Deletes the generated files afterwards. A repetition of the load adds no rows."""
    start_time = time.time()
    paths = load.generate_files()
    generated_time = time.time()
    batch_id = f"{paths[0].parent.name}-{paths[0].stem}"
    arguments = ("--create", "--batch-id", batch_id, *load.layout.list_load_arguments(), *arguments)
    try:
        result = run_splitplan("load", load.table_name, *paths, *arguments, endpoints=endpoints)
    except subprocess.CalledProcessError as error:
        # batch_id determines the rows, but a file that is generated again can have other row group boundaries.
        if not error.stderr.startswith("BATCH_ID_REUSED"):
            raise
        result = {"row_count": 0, "attempt_count": 1}
    for path in paths:
        path.unlink()
    return result | {"start_time": start_time, "generated_time": generated_time, "end_time": time.time()}


def load_share(host: Host, loads: list[Load], concurrency: int, *arguments: str) -> None:
    """Skips the loads that the output directory records. Any machine can run it in place of a loader that was lost."""
    loaders = host.hosts_file.list_hosts("loader")
    endpoints = host.hosts_file.list_loader_endpoints(host.name)
    finished_indexes = {record["load_index"] for record in read_records(host.output_directory, LOADS_FILE_NAME)}

    def run_and_record(load_index: int) -> None:
        record = run_load(loads[load_index], *arguments, endpoints=endpoints)
        record |= {"host": host.name, "load_index": load_index, "table": loads[load_index].table_name}
        append_record(host.output_directory / LOADS_FILE_NAME, record)

    share = range(loaders.index(host.name), len(loads), len(loaders))
    with ThreadPoolExecutor(concurrency) as executor:
        futures = [executor.submit(run_and_record, index) for index in share if index not in finished_indexes]
    for future in futures:
        future.result()
