"""Appends batches of fact rows in the background."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

from bench.workload import Workload
from harness.cluster import LocalCluster


class BatchWriter:
    """While entered, commits the next batch every `interval_seconds`. It can be entered again after it exits.

    `commit_batch` returns the snapshot id. A failure is raised on exit.
    """

    def __init__(self, workload: Workload, commit_batch: Callable[[Path], int], interval_seconds: float) -> None:
        self._workload = workload
        self._commit_batch = commit_batch
        self._interval_seconds = interval_seconds
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(1)
        self.snapshot_ids: list[int] = []
        self.commit_seconds: list[float] = []

    def __enter__(self) -> Self:
        self._stop_event.clear()
        self._future = self._executor.submit(self._write_batches)
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._future.result()

    def get_row_count(self, snapshot_id: int) -> int:
        """Returns the fact table's row count in `snapshot_id`. Call it after the writer has exited."""
        return self._workload.get_row_count(sum(committed_id <= snapshot_id for committed_id in self.snapshot_ids))

    def write_batch(self) -> None:
        path = self._workload.generate_batch(len(self.snapshot_ids))
        start_time = time.monotonic()
        self.snapshot_ids.append(self._commit_batch(path))
        self.commit_seconds.append(time.monotonic() - start_time)

    def _write_batches(self) -> None:
        next_time = time.monotonic()
        while not self._stop_event.wait(next_time - time.monotonic()):
            next_time = time.monotonic() + self._interval_seconds
            self.write_batch()


def create_cluster_writer(workload: Workload, cluster: LocalCluster, interval_seconds: float) -> BatchWriter:
    def commit_batch(path: Path) -> int:
        return cluster.load_files(workload.fact_table_name, path)["snapshot_id"]

    return BatchWriter(workload, commit_batch, interval_seconds)
