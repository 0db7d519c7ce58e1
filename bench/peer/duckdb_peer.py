"""Starts and queries the reference peer: DuckDB 2.0.1 as one server process on native storage."""

import json
import os
import shutil
import socket
import subprocess
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.freight.dataset import FreightDataset
from harness.cluster import BUILD_DIRECTORY, quote_literal


class PeerConnection:
    def __init__(self, port: int) -> None:
        self._port = port
        with socket.create_connection(("127.0.0.1", port)) as connection:
            self._stream = connection.makefile("rw")

    def run_sql(self, sql: str) -> int:
        """Returns the row count. The server materializes the result but does not transfer it."""
        print(json.dumps(sql), file=self._stream, flush=True)
        response = json.loads(self._stream.readline())
        if "error" in response:
            raise RuntimeError(response["error"])
        return int(response["row_count"])

    def load_plans(self, paths: Iterable[Path]) -> None:
        def load_plan(path: Path) -> None:
            with closing(PeerConnection(self._port)) as connection:
                connection.run_sql(f"CREATE TABLE IF NOT EXISTS {path.stem} AS FROM {quote_literal(path)}")

        with ThreadPoolExecutor() as executor:
            list(executor.map(load_plan, paths))
        self.run_sql("CHECKPOINT")

    def close(self) -> None:
        self._stream.close()


@dataclass(frozen=True)
class PeerServer:
    pid: int
    port: int


@contextmanager
def run_peer(database_path: Path, cores: set[int], admission_limit: int = 4) -> Iterator[PeerServer]:
    script_path = Path(__file__).with_name("duckdb_server.mjs")
    command = ["taskset", "-c", ",".join(map(str, cores)), "node", str(script_path)]
    command += [str(BUILD_DIRECTORY / "peer"), str(database_path), str(len(cores))]
    environment = {**os.environ, "UV_THREADPOOL_SIZE": str(admission_limit)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout is not None
            yield PeerServer(process.pid, int(process.stdout.readline()))
        finally:
            process.kill()


def create_peer_database(dataset: FreightDataset, output_path: Path, is_clustered: bool = True) -> None:
    """Writes the tables, in the cluster's sort order, and the daily plan to the database file `output_path`."""
    with run_peer(output_path, os.sched_getaffinity(0)) as peer, closing(PeerConnection(peer.port)) as connection:
        connection.run_sql("CREATE SCHEMA wh")
        shipment_order = f"ORDER BY date_trunc('month', shipped_at), {'route_id' if is_clustered else 'shipment_id'}"
        for name, paths in dataset.generate_tables().items():
            source = f"read_parquet([{', '.join(map(quote_literal, paths))}])"
            connection.run_sql(f"CREATE TABLE wh.{name} AS FROM {source} {shipment_order * (name == 'shipments')}")
        connection.load_plans([dataset.generate_daily_plan()])


def copy_peer_database(dataset: FreightDataset, output_path: Path, is_clustered: bool = True) -> None:
    """Like `create_peer_database`, but keeps an unmodified copy in the data set's directory for later runs."""
    cached_path = dataset.directory / f"peer-{'clustered' if is_clustered else 'unclustered'}.duckdb"
    if not cached_path.exists():
        create_peer_database(dataset, output_path, is_clustered)
        output_path.rename(cached_path)
    shutil.copyfile(cached_path, output_path)
