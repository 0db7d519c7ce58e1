"""Appends a batch of shipments every 10 s until SIGTERM. Run it on one host."""

import signal
import threading
import time
from pathlib import Path

from bench.scale.commands import run_splitplan
from bench.scale.options import create_argument_parser, create_dataset
from bench.scale.records import append_record, read_records
from bench.writer import BatchWriter

COMMITS_FILE_NAME = "commits.jsonl"


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--interval", type=float, default=10, help="seconds between commits")
    options = parser.parse_args()
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())

    def commit_batch(path: Path) -> int:
        start_time = time.time()
        commit = run_splitplan("load", "shipments", path, "--batch-id", f"{path.parent.name}-{path.stem}")
        times = {"start_time": start_time, "end_time": time.time()}
        append_record(options.output_directory / COMMITS_FILE_NAME, commit | times)
        return int(commit["snapshot_id"])

    writer = BatchWriter(create_dataset(options), commit_batch, options.interval)
    # A subdirectory can hold the commits of another cluster.
    commits = read_records(options.output_directory, COMMITS_FILE_NAME, is_recursive=False)
    writer.snapshot_ids += [commit["snapshot_id"] for commit in commits]
    with writer:
        stop_event.wait()


if __name__ == "__main__":
    main()
