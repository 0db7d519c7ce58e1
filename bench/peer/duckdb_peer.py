"""Starts and queries the reference peer: DuckDB 2.0.1 as one server process on native storage."""

import json
import os
import shutil
import socket
import subprocess
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from bench.workload import Workload
from harness.cluster import REPOSITORY_ROOT, quote_literal

MAX_ADMISSION_LIMIT = 256


@dataclass(frozen=True)
class PeerConfiguration:
    """With `thread_count` = 1, each admitted query runs on a thread of its own.

    With a `long_query_limit`, short queries are admitted first, and at most that many long ones run at once. Without,
    queries are admitted in arrival order.
    """

    thread_count: int
    admission_limit: int
    long_query_limit: int = 0

    def __str__(self) -> str:
        return f"{self.thread_count},{self.admission_limit},{self.long_query_limit}"


def parse_peer_configuration(text: str) -> PeerConfiguration:
    return PeerConfiguration(*map(int, text.split(",")))


class PeerConnection:
    def __init__(self, port: int) -> None:
        self._port = port
        with socket.create_connection(("127.0.0.1", port)) as connection:
            self._stream = connection.makefile("rw")

    def run_sql(self, sql: str, is_short: bool = True) -> int:
        """Returns the row count. The server materializes the result but does not transfer it."""
        return self._send_request({"sql": sql, "is_short": is_short})

    def apply_configuration(self, configuration: PeerConfiguration) -> None:
        if configuration.admission_limit > MAX_ADMISSION_LIMIT:
            raise ValueError(f"admission_limit={configuration.admission_limit} exceeds {MAX_ADMISSION_LIMIT}")
        self._send_request({"sql": f"SET threads = {configuration.thread_count}", "limits": asdict(configuration)})

    def load_files(self, paths: Iterable[Path]) -> None:
        """Loads each file into the table that is named after its stem."""

        def load_file(path: Path) -> None:
            with closing(PeerConnection(self._port)) as connection:
                connection.run_sql(f"CREATE TABLE IF NOT EXISTS {path.stem} AS FROM {quote_literal(path)}")

        with ThreadPoolExecutor() as executor:
            list(executor.map(load_file, set(paths)))
        self.run_sql("CHECKPOINT")

    def close(self) -> None:
        self._stream.close()

    def _send_request(self, request: dict[str, object]) -> int:
        print(json.dumps(request), file=self._stream, flush=True)
        response = json.loads(self._stream.readline())
        if "error" in response:
            raise RuntimeError(response["error"])
        return int(response["row_count"])


@dataclass(frozen=True)
class PeerServer:
    pid: int
    port: int


@contextmanager
def run_peer(database_path: Path, cores: set[int], admission_limit: int = 4) -> Iterator[PeerServer]:
    script_path = Path(__file__).with_name("duckdb_server.mjs")
    command = ["taskset", "-c", ",".join(map(str, cores)), "node", str(script_path)]
    command += [str(REPOSITORY_ROOT / "build" / "peer"), str(database_path), str(len(cores)), str(admission_limit)]
    environment = {**os.environ, "UV_THREADPOOL_SIZE": str(MAX_ADMISSION_LIMIT)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            yield PeerServer(process.pid, int(process.stdout.readline()))
        finally:
            process.kill()


def create_peer_database(workload: Workload, output_path: Path, is_clustered: bool = True) -> None:
    """Writes the tables, in the cluster's sort order, and the first analyst's files to the database `output_path`."""
    with run_peer(output_path, os.sched_getaffinity(0)) as peer, closing(PeerConnection(peer.port)) as connection:
        connection.run_sql("CREATE SCHEMA wh")
        for name, paths in workload.generate_tables().items():
            layout = workload.get_table_layout(name)
            arrival_order = workload.row_id_column if name == workload.fact_table_name else ""
            sort_keys = ", ".join(
                filter(None, [layout.partition_by, layout.cluster_by if is_clustered else arrival_order])
            )
            source = f"read_parquet([{', '.join(map(quote_literal, paths))}])"
            connection.run_sql(f"CREATE TABLE wh.{name} AS FROM {source} {sort_keys and 'ORDER BY'} {sort_keys}")
        requests = [workload.create_warm_up_request(query, 0) for query in workload.list_queries()]
        connection.load_files(path for request in requests for path in request.list_read_paths())


def copy_peer_database(workload: Workload, output_path: Path, is_clustered: bool = True) -> None:
    """Like `create_peer_database`, but keeps an unmodified copy in the workload's directory for later runs."""
    cached_path = workload.directory / f"peer-{'clustered' if is_clustered else 'unclustered'}.duckdb"
    if not cached_path.exists():
        create_peer_database(workload, output_path, is_clustered)
        output_path.rename(cached_path)
    shutil.copyfile(cached_path, output_path)
