"""What the engines that are compared per query have in common."""

import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.freight.dataset import FreightDataset
from bench.freight.workload import Request
from harness.cluster import LocalCluster

Rows = list[list[Any]]


@dataclass(frozen=True)
class EngineSetup:
    dataset: FreightDataset
    cluster: LocalCluster  # Holds the tables of `dataset`.
    plan_paths: tuple[Path, Path]
    package_directory: Path
    data_directory: Path
    thread_count: int

    def list_segment_urls(self, table_name: str) -> list[str]:
        return self.cluster.run_command("files", table_name).stdout.split()


@dataclass(frozen=True)
class Engine:
    pid: int
    run_request: Callable[[Request], Rows]
    get_downloaded_bytes: Callable[[], int] = lambda: 0


@contextmanager
def run_sql_process(*command: object) -> Iterator[tuple[int, Callable[[str], Rows]]]:
    """Runs a program that answers each line of JSON-encoded SQL with a line of rows, and exits on an error."""
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def run_sql(sql: str) -> Rows:
            assert process.stdout is not None
            print(json.dumps(sql), file=process.stdin, flush=True)
            return list(json.loads(process.stdout.readline()))

        try:
            yield process.pid, run_sql
        finally:
            process.kill()
