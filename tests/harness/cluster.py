"""Starts a cluster of real processes on loopback and connects stock DuckDB to it."""

import json
import os
import subprocess
import time
from collections import ChainMap
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import duckdb
import psutil

import splitplan
from splitplan.connection import quote_literal as quote_literal

if TYPE_CHECKING:
    import pytest

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("SPLITPLAN_BUILD_DIRECTORY", REPOSITORY_ROOT / "build"))
BINARY_PATH = BUILD_DIRECTORY / "bin" / "splitplan"
EXTENSION_PATH = BUILD_DIRECTORY / "lib" / "splitplan.duckdb_extension"
CRASH_RECORD = b"restarting after a crash"


Value = TypeVar("Value")


def wait_until(predicate: Callable[[], Value], timeout_seconds: float = 60) -> Value:
    """Returns the first truthy result of `predicate`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is still false after timeout_seconds={timeout_seconds}")
        time.sleep(0.05)
    return value


def connect_plain_duckdb(database: str | Path = ":memory:", **config: Any) -> duckdb.DuckDBPyConnection:
    """Opens DuckDB without the extension. It never downloads extensions."""
    connection = duckdb.connect(database, config={"autoinstall_known_extensions": False, **config})
    connection.execute("SET enable_progress_bar = false")
    return connection


def connect_warehouse(
    endpoint: str, token: str, ca_file: Path | None = None, uses_result_cache: bool = False, **config: Any
) -> duckdb.DuckDBPyConnection:
    """Opens a new DuckDB instance with the cluster at `endpoint` attached as `wh`.

    Unlike in the product, the partial-result cache is off by default, so that a repeated query repeats its work.
    """
    database = config.pop("database", ":memory:")
    config = {"autoinstall_known_extensions": False, **config}
    connection = splitplan.connect(
        endpoint, token, ca_file=ca_file, database=database, config=config, extension_path=EXTENSION_PATH
    )
    return connection.execute(
        f"SET enable_progress_bar = false; SET GLOBAL splitplan_result_cache = {uses_result_cache}"
    )


def get_last_query(connection: duckdb.DuckDBPyConnection) -> dict[str, Any]:
    """Returns the row of splitplan_last_query() by column name."""
    (row,) = connection.execute("FROM splitplan_last_query()").fetchall()
    return {column[0]: value for column, value in zip(connection.description, row, strict=True)}


def list_open_paths(pid: int) -> list[Path]:
    """Includes unlinked files, whose names end with "(deleted)". Omits descriptors that close during the call."""
    paths = []
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            paths.append(descriptor.readlink())
    return paths


class LocalCluster:
    """Drives `splitplan cluster` on `data_directory`. `up_arguments` are passed to every `cluster up`.

    `create_table` keeps its files in `directory`, which is private only to a cluster from `create_cluster`.
    """

    def __init__(self, data_directory: Path, *up_arguments: object) -> None:
        self.data_directory = data_directory
        self.directory = data_directory.parent
        self.up_arguments = up_arguments
        self.endpoint = ""
        self.token = ""
        self.expected_crash_count = 0
        self.command_timeout_seconds = 1800
        self.processes: list[dict[str, Any]] = []
        self.state: dict[str, Any] = {}
        self.environment_overrides: dict[str, str] = {}

    @property
    def environment(self) -> ChainMap[str, str]:
        """The environment of this cluster's commands. An assignment to a key changes `environment_overrides`."""
        credentials = {"SPLITPLAN_ENDPOINT": self.endpoint, "SPLITPLAN_TOKEN": self.token}
        return ChainMap(self.environment_overrides, credentials, dict(os.environ))

    def start_processes(self, *options: object) -> None:
        """Starts every process that is not running. `options` follow `up_arguments`."""
        self.run_command("cluster", "up", "--data-dir", self.data_directory, *self.up_arguments, *options)
        self.read_state()

    def read_state(self) -> None:
        """Reads cluster.json, and points commands at its endpoint and token."""
        self.state = json.loads((self.data_directory / "cluster.json").read_text())
        self.endpoint, self.token, self.processes = self.state["endpoint"], self.state["token"], self.state["processes"]
        for name in ("SPLITPLAN_ENDPOINT", "SPLITPLAN_TOKEN"):
            self.environment_overrides.pop(name, None)

    def stop_processes(self) -> None:
        """Raises if a server has crashed, which its restart would otherwise hide from the test."""
        self.run_command("cluster", "down", "--data-dir", self.data_directory, check=False)
        if (crash_count := self.count_crashes()) != self.expected_crash_count:
            raise RuntimeError(f"the logs under {self.data_directory} show crash_count={crash_count}")

    def count_crashes(self) -> int:
        return sum(path.read_bytes().count(CRASH_RECORD) for path in self.data_directory.glob("logs/*.log"))

    def list_pids(self, role: str | None = None) -> list[int]:
        return [process["pid"] for process in self.processes if role in (None, process["role"])]

    def get_pid(self, name: str) -> int:
        return next(int(process["pid"]) for process in self.processes if process["name"] == name)

    def kill_process(self, name: str) -> None:
        """Sends SIGKILL and waits for the process to exit."""
        process = psutil.Process(self.get_pid(name))

        def has_exited() -> bool:  # Only is_running detects that another process has reused the pid.
            return not process.is_running() or (process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1)

        process.kill()
        with suppress(psutil.NoSuchProcess):
            wait_until(has_exited)

    def has_process_exited(self, name: str) -> bool:
        """`cluster status` compares start times, so the result is correct after another process has reused the pid."""
        output = self.run_command("cluster", "status", "--data-dir", self.data_directory, check=False).stdout
        return not next(process["is_running"] for process in json.loads(output)["processes"] if process["name"] == name)

    def is_process_runnable(self, name: str) -> bool:
        """Returns False if the process is stopped or has exited."""
        try:
            is_stopped = psutil.Process(self.get_pid(name)).status() == psutil.STATUS_STOPPED
        except psutil.NoSuchProcess:
            return False
        return not is_stopped and not self.has_process_exited(name)

    def wait_until_idle(self) -> None:
        """A query stays listed for a moment after its client has closed it."""
        for endpoint in self.endpoint.split(","):
            with connect_warehouse(endpoint, self.token, threads=1) as client:
                wait_until(lambda: not client.execute("FROM splitplan_queries()").fetchall())

    def get_environment(self) -> dict[str, str]:
        return dict(self.environment)

    def run_command(self, *arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `splitplan` against this cluster. `options` are passed to subprocess.run."""
        command = [str(BINARY_PATH), *map(str, arguments)]
        options = {"env": self.get_environment(), "timeout": self.command_timeout_seconds, **options}
        result = subprocess.run(command, capture_output=True, text=True, check=False, **options)
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stderr}")
        return result

    def load_files(self, table_name: str, *arguments: object) -> dict[str, int]:
        """Runs `splitplan load` and returns its snapshot_id and row_count."""
        return dict(json.loads(self.run_command("load", table_name, *arguments).stdout))

    def load_query(self, table_name: str, sql: str, *arguments: object) -> dict[str, int]:
        """Loads the result of the local query `sql` through a temporary Parquet file."""
        path = self.data_directory / f"input-{os.urandom(8).hex()}.parquet"
        with connect_plain_duckdb() as connection:
            connection.execute(f"COPY ({sql}) TO {quote_literal(path)}")
        try:
            return self.load_files(table_name, path, *arguments)
        finally:
            path.unlink()

    def create_token(self, user: str, *arguments: object) -> str:
        """Runs `splitplan token create`. By default the token reads every table."""
        grants = () if "--tables" in arguments else ("--tables", "*")
        return str(json.loads(self.run_command("token", "create", user, *arguments, *grants).stdout)["token"])

    def connect_client(self, **config: Any) -> duckdb.DuckDBPyConnection:
        return connect_warehouse(self.endpoint, self.token, **config)

    def connect(self, token: str | None = None) -> duckdb.DuckDBPyConnection:
        """Attaches the warehouse as `wh` without the Python package, and with the product's default settings."""
        os.environ["SPLITPLAN_TOKEN"] = token or self.state["token"]
        connection = connect_plain_duckdb(allow_unsigned_extensions=True)
        connection.execute(f"LOAD '{EXTENSION_PATH}'")
        connection.execute(f"ATTACH 'splitplan:{self.state['endpoint']}' AS wh")
        return connection

    def create_table(self, name: str, query: str, *load_options: object) -> Path:
        """Loads the result of `query` as wh.<name>, and returns the path of the Parquet file that holds it."""
        path = self.directory / f"{name}.parquet"
        connect_plain_duckdb().execute(f"COPY ({query}) TO '{path}'")
        self.run_command("load", name, path, "--create", *load_options)
        return path

    def connect_oracle(self) -> duckdb.DuckDBPyConnection:
        """Returns plain DuckDB with every table of `create_table` under `wh`."""
        connection = connect_plain_duckdb()
        connection.execute("ATTACH ':memory:' AS wh")
        for path in self.directory.glob("*.parquet"):
            connection.execute(f"""CREATE TABLE wh."{path.stem}" AS FROM '{path}'""")
        return connection


def create_cluster(directory: Path) -> LocalCluster:
    """Returns a cluster that is not started, with its data and its input files under `directory`."""
    cluster = LocalCluster(directory / "cluster")
    cluster.command_timeout_seconds = 300
    return cluster


@contextmanager
def manage_clusters(tmp_path_factory: "pytest.TempPathFactory") -> Iterator[Callable[..., LocalCluster]]:
    """Yields a function that starts a cluster with the given options of `cluster up`. Stops them all on exit."""
    with ExitStack() as stack:

        def start_cluster(*options: object) -> LocalCluster:
            cluster = create_cluster(tmp_path_factory.mktemp("warehouse"))
            stack.callback(cluster.stop_processes)
            cluster.start_processes(*options)
            return cluster

        yield start_cluster


@contextmanager
def run_cluster(data_directory: Path, *up_arguments: object) -> Iterator[LocalCluster]:
    cluster = LocalCluster(data_directory, *up_arguments)
    try:
        cluster.start_processes()
        yield cluster
    finally:
        cluster.stop_processes()
