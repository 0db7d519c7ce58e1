"""The hosts file: a cluster file for `splitplan deploy generate`, with the benchmark's roles and its data set."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.adhoc.workload import AdhocDataset
from bench.dense.dataset import DenseDataset
from bench.freight.dataset import FULL_DAY_COUNT
from bench.scale.dataset import ScaleDataset

CLUSTER_ROLES = ("worker", "coordinator", "catalog", "object_store", "load_balancer")
BENCHMARK_ROLES = ("loader", "client", "writer")
DEFAULT_BASE_PORT = 7400
PORT_OFFSETS = {"load_balancer": 0, "coordinator": 10, "worker_metrics": 23, "rendezvous": 50}


@dataclass(frozen=True)
class DatasetOptions:
    """The field `dataset`. It has either `slice` or `row_count`."""

    slice: int = 0  # N, for the slice 1/N of the dense data set.
    row_count: int = 0  # For a freight table of 730 days over all routes.
    seed: int = 1
    plan_day_count: int = FULL_DAY_COUNT  # Days in the daily plan. q08 needs 122.
    is_full_rate: bool = False  # Each commit to a slice has the rows of all routes.

    def __post_init__(self) -> None:
        if bool(self.slice) == bool(self.row_count):
            raise ValueError(f"dataset needs exactly one of slice={self.slice} and row_count={self.row_count}")

    def create_dataset(self, directory: Path) -> ScaleDataset:
        dataset = (
            DenseDataset(directory, self.slice, self.seed, self.is_full_rate)
            if self.slice
            else ScaleDataset(directory, self.row_count, self.seed)
        )
        dataset.plan_day_count = self.plan_day_count
        return dataset

    def create_adhoc_dataset(self, directory: Path, half: str) -> AdhocDataset:
        dataset = AdhocDataset(directory, self.slice, self.seed, half, self.is_full_rate)
        dataset.plan_day_count = self.plan_day_count
        return dataset


class HostsFile:
    """Without a host of a cluster role, the benchmark uses the cluster that the SPLITPLAN_* variables name."""

    def __init__(self, path: Path) -> None:
        self._fields: dict[str, Any] = json.loads(path.read_text())
        self.deployment_directory = path.resolve().with_name("deployment")
        self.dataset = DatasetOptions(**self._fields.pop("dataset", {}))
        self.settings: dict[str, Any] = self._fields.get("settings", {})
        self.roles: dict[str, list[str]] = {host["name"]: host["roles"] for host in self._fields["hosts"]}
        if len(self.roles) < len(self._fields["hosts"]):
            raise ValueError(f"{path} lists a host twice")
        for name, roles in self.roles.items():
            if unknown_roles := set(roles) - {*CLUSTER_ROLES, *BENCHMARK_ROLES}:
                raise ValueError(f"host {name!r} in {path} has the unknown roles {sorted(unknown_roles)}")
        if len(self.list_hosts("writer")) != 1 or not self.list_hosts("client") or not self.list_hosts("loader"):
            raise ValueError(f"{path} needs exactly one writer, and at least one client and one loader")

    def list_hosts(self, *roles: str) -> list[str]:
        """Returns the names of the hosts that have any of `roles`, in the order of the file."""
        return [name for name, host_roles in self.roles.items() if set(roles) & set(host_roles)]

    def get_port(self, service: str) -> int:
        return int(self._fields.get("base_port", DEFAULT_BASE_PORT)) + PORT_OFFSETS[service]

    def list_addresses(self, hosts: list[str], service: str) -> list[str]:
        return [f"{name}:{self.get_port(service)}" for name in hosts]

    def list_client_endpoints(self) -> list[str]:
        """Omits the loaders' coordinators if there are others, so that the loaders can be removed after the load."""
        if load_balancers := self.list_hosts("load_balancer"):
            return self.list_addresses(load_balancers, "load_balancer")
        coordinators = self.list_hosts("coordinator")
        permanent_coordinators = [name for name in coordinators if "loader" not in self.roles[name]]
        return self.list_addresses(permanent_coordinators or coordinators, "coordinator")

    def list_loader_endpoints(self, loader: str) -> list[str]:
        """Returns every coordinator, starting with the loader's own or else with one that depends on the loader."""
        coordinators = self.list_hosts("coordinator")
        index = coordinators.index(loader) if loader in coordinators else self.list_hosts("loader").index(loader)
        index %= len(coordinators) or 1
        return self.list_addresses(coordinators[index:] + coordinators[:index], "coordinator")

    def create_cluster_file(self) -> dict[str, Any]:
        hosts = [
            {"name": name, "roles": [role for role in self.roles[name] if role in CLUSTER_ROLES]}
            for name in self.list_hosts(*CLUSTER_ROLES)
        ]
        # Each session connects through a proxy on its own host.
        return self._fields | {"hosts": hosts, "public_names": [*self._fields.get("public_names", []), "127.0.0.1"]}

    def read_environment(self) -> dict[str, str]:
        """Returns the variables with which a command reaches the cluster as its admin."""
        if not self.list_hosts(*CLUSTER_ROLES):
            return {}
        return {
            "SPLITPLAN_ENDPOINT": ",".join(self.list_client_endpoints()),
            "SPLITPLAN_TOKEN": (self.deployment_directory / "root.token").read_text().strip(),
            "SPLITPLAN_CA_FILE": str(self.deployment_directory / "ca.pem"),
        }


@dataclass(frozen=True)
class Host:
    """The host for which a step runs."""

    hosts_file: HostsFile
    name: str
    data_directory: Path
    output_directory: Path

    @property
    def cluster_directory(self) -> Path:
        return self.data_directory / "cluster"

    def has_role(self, *roles: str) -> bool:
        return self.name in self.hosts_file.list_hosts(*roles)

    def create_dataset(self) -> ScaleDataset:
        return self.hosts_file.dataset.create_dataset(self.data_directory)
