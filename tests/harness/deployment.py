"""Runs a multi-host deployment on this machine, with one loopback address per host."""

import json
import secrets
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import duckdb

from harness.cluster import BUILD_DIRECTORY, LocalCluster, connect_warehouse


def is_member_leader(member_directory: Path, address: str) -> bool:
    security = json.loads((member_directory / "config.json").read_text())["security"]
    command: list[str | Path] = [BUILD_DIRECTORY / "libexec" / "etcdctl", "--endpoints", address, "--write-out=json"]
    command += ["--cacert", security["ca_file"], "--cert", security["certificate_file"]]
    command += ["--key", security["private_key_file"], "endpoint", "status"]
    result = subprocess.run(command, capture_output=True, check=False)
    if result.returncode != 0:
        return False
    status = json.loads(result.stdout)[0]["Status"]
    return bool(status.get("leader") == status["header"]["member_id"])


class DeployedHost(LocalCluster):
    """One host's processes. Its client commands use the deployment's endpoint, CA certificate and root token."""

    def __init__(self, data_directory: Path, generated_directory: Path, name: str) -> None:
        super().__init__(data_directory)
        self.generated_directory = generated_directory
        self.name = name
        self.ca_path = generated_directory / "ca.pem"
        self.bundle_path = generated_directory / "hosts" / f"{name}.json"

    def start_processes(self, *options: object) -> None:
        self.run_command("deploy", "up", "--bundle", self.bundle_path, "--data-dir", self.data_directory, *options)
        self.read_state()

    def read_state(self) -> None:
        state = json.loads((self.data_directory / "cluster.json").read_text())
        self.endpoint, self.processes = state["endpoint"], state["processes"]
        self.token = (self.generated_directory / "root.token").read_text().strip()

    def is_catalog_leader(self) -> bool:
        member = next(process for process in self.processes if process["role"] == "catalog")
        return is_member_leader(self.data_directory / member["name"], member["address"])

    def get_environment(self) -> dict[str, str]:
        return {**super().get_environment(), "SPLITPLAN_CA_FILE": str(self.ca_path)}

    def connect_client(self, **config: Any) -> duckdb.DuckDBPyConnection:
        return connect_warehouse(self.endpoint, self.token, self.ca_path, **config)


class Deployment:
    """`fields` are further fields of the cluster file."""

    def __init__(self, directory: Path, **fields: Any) -> None:
        self.directory = directory
        self.cluster_file: dict[str, Any] = {"hosts": [], **fields}
        self.hosts: list[DeployedHost] = []
        # Concurrent deployments use the same ports on different addresses.
        self.subnet = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"

    def add_hosts(self, *role_lists: list[str]) -> None:
        """Adds one host per list to the cluster file, generates the bundles and starts the new hosts."""
        for roles in role_lists:
            name = f"{self.subnet}.{len(self.hosts) + 1}"
            self.cluster_file["hosts"].append({"name": name, "roles": roles})
            self.hosts.append(DeployedHost(self.directory / name, self.directory / "generated", name))
        path = self.directory / "cluster_file.json"
        path.write_text(json.dumps(self.cluster_file))
        self.hosts[0].run_command("deploy", "generate", path, "--output-dir", self.directory / "generated")
        start_hosts(self.hosts[-len(role_lists) :])


def start_hosts(hosts: list[DeployedHost]) -> None:
    with ThreadPoolExecutor(len(hosts)) as executor:
        list(executor.map(lambda host: host.start_processes(), hosts))


@contextmanager
def run_deployment(directory: Path, *role_lists: list[str], **fields: Any) -> Iterator[Deployment]:
    deployment = Deployment(directory, **fields)
    try:
        deployment.add_hosts(*role_lists)
        yield deployment
    finally:
        for host in reversed(deployment.hosts):
            host.stop_processes()
