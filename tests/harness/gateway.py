"""Runs `splitplan gateway`, and finds the PostgreSQL clients that `make test-tools` installs."""

import importlib
import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from harness.cluster import BINARY_PATH, REPOSITORY_ROOT, LocalCluster

CLIENTS_DIRECTORY = REPOSITORY_ROOT / "build" / "clients"


def import_client(name: str) -> ModuleType:
    """Call it in a fixture or test, so that processes without gateway tests do not load the clients' libraries."""
    packages_directory = str(CLIENTS_DIRECTORY / "lib" / "python3.11" / "site-packages")
    if packages_directory not in sys.path:
        sys.path.append(packages_directory)
    return importlib.import_module(name)


@dataclass
class Gateway:
    process: subprocess.Popen[str]
    port: int
    token: str

    def connect(self, **options: Any) -> Any:
        """Returns a psycopg connection, by default in autocommit mode."""
        defaults = {"host": "127.0.0.1", "user": "analyst", "dbname": "wh", "password": self.token, "autocommit": True}
        return import_client("psycopg").connect(port=self.port, **{**defaults, **options})


@contextmanager
def run_gateway(cluster: LocalCluster, *arguments: object, **variables: str) -> Iterator[Gateway]:
    """Starts a gateway on a free port. `variables` are added to its environment. Raises unless it exits cleanly."""
    command = [str(BINARY_PATH), "gateway", "--listen", "127.0.0.1:0", *map(str, arguments)]
    environment = {**cluster.get_environment(), "TZ": "UTC", **variables}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield Gateway(process, json.loads(process.stdout.readline())["port"], environment["SPLITPLAN_TOKEN"])
        finally:
            process.terminate()
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with status {process.returncode}")
