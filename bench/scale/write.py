"""The writer that appends shipments beside the traffic, and the test of concurrent commits."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.scale.commands import run_splitplan, run_unparsed
from bench.scale.dataset import ScaleDataset
from bench.scale.records import COMMITS_FILE_NAME, Record, append_record, read_records
from bench.writer import BatchWriter

CONCURRENT_TABLE_NAME = "concurrent_commits"
CONCURRENT_ROW_COUNT = 1000


def commit_file(table_name: str, path: Path, *arguments: str) -> Record:
    start_time = time.time()
    return run_splitplan("load", table_name, path, *arguments) | {"start_time": start_time, "end_time": time.time()}


def create_writer(dataset: ScaleDataset, output_directory: Path, interval_seconds: float) -> BatchWriter:
    """Continues after the commits that `output_directory` records."""

    def commit_batch(path: Path) -> int:
        commit = commit_file("shipments", path, "--batch-id", f"{path.parent.name}-{path.stem}")
        append_record(output_directory / COMMITS_FILE_NAME, commit)
        path.unlink()
        return int(commit["snapshot_id"])

    writer = BatchWriter(dataset, commit_batch, interval_seconds)
    writer.snapshot_ids += [commit["snapshot_id"] for commit in read_records(output_directory, COMMITS_FILE_NAME)]
    return writer


def commit_concurrently(dataset: ScaleDataset, writer_count: int, duration_seconds: float) -> list[Record]:
    """Each writer appends to one temporary table in a closed loop. Raises unless it ends with all of their rows."""
    path = dataset.generate_fact_rows(0, CONCURRENT_ROW_COUNT)
    commit_file(CONCURRENT_TABLE_NAME, path, "--create")
    end_time = time.time() + duration_seconds

    def run_writer(writer_index: int) -> list[Record]:
        commits: list[Record] = []
        while time.time() < end_time:
            commits.append(
                commit_file(CONCURRENT_TABLE_NAME, path, f"--batch-id={end_time}-{writer_index}-{len(commits)}")
            )
        return commits

    try:
        with ThreadPoolExecutor(writer_count) as executor:
            commits = [commit for commits in executor.map(run_writer, range(writer_count)) for commit in commits]
        output = run_unparsed("sql", "--format=csv", "-c", f"SELECT count(*) FROM wh.{CONCURRENT_TABLE_NAME}")
    finally:
        run_unparsed("table", "drop", CONCURRENT_TABLE_NAME)
    row_count, expected_row_count = int(output.split()[-1]), (len(commits) + 1) * CONCURRENT_ROW_COUNT
    assert row_count == expected_row_count, f"the concurrent commits left {row_count=}, not {expected_row_count}"
    return commits
