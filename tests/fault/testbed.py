"""A TLS deployment in which each host has a network namespace, a tmpfs disk and the shim.

The calling process moves to namespaces of its own. Its network namespace is the router and the clients' host, so
no fault affects the machine's own network, disks or clock, and every process ends with the caller.
"""

import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from fault.shim import build_shim, create_control_file
from harness.cluster import BINARY_PATH, wait_until
from harness.deployment import DeployedHost, start_hosts

NAMESPACE_COMMAND = ("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child")
HOST_COUNTS = {"catalog": 3, "object_store": 3, "worker": 3, "coordinator": 2, "load_balancer": 2}
CLIENT_ADDRESS = "10.0.0.254"
MEMORY_DIRECTORY = Path("/dev/shm")
DISK_BYTES = 4 << 30
LEASE_TTL_SECONDS = 8
WORKER_RESOURCES = {"thread_count": 2, "memory_limit_bytes": 2 << 30}
SETTINGS = {
    "catalog": {"lease_ttl_seconds": LEASE_TTL_SECONDS},
    # Small tables get many tasks and real shuffles.
    "coordinator": {
        "row_cost_factor": 200,
        "max_task_milliseconds": 25,
        "max_broadcast_bytes": 1000,
        "max_gather_rows": 1000,
    },
    "maintenance": {
        "retention_seconds": 0,
        "compaction_interval_seconds": 2,
        "collection_interval_seconds": 3,
        "row_group_row_count": 300,  # Merges of small tables get several key ranges.
    },
    # Most reads miss the memory cache and reach the cache files.
    "worker": WORKER_RESOURCES | {"memory_cache_bytes": 1 << 20, "disk_cache_bytes": 64 << 20},
}
RELAY_SETTINGS = SETTINGS | {"coordinator": SETTINGS["coordinator"] | {"max_fan_out": 2}}
# Only limits the resources of each worker, because all hosts share one machine.
DEFAULT_SETTINGS = {"worker": WORKER_RESOURCES}


def run_program(*arguments: object) -> None:
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def configure_network(*enter_command: str, is_router: bool) -> None:
    """Overrides the IPv4 settings that a new network namespace inherits from the machine.

    rp_filter would make every partition two-way, and the ARP settings can break point-to-point links.
    """
    settings = {"forwarding": int(is_router), "rp_filter": 0, "arp_ignore": 0, "arp_announce": 0, "arp_filter": 0}
    script = " && ".join(
        f"echo {value} > /proc/sys/net/ipv4/conf/{interface}/{name}"
        for name, value in settings.items()
        for interface in ("all", "default")
    )
    run_program(*enter_command, "sh", "-c", script)
    run_program(*enter_command, "ip", "link", "set", "lo", "up")


class IsolatedHost(DeployedHost):
    """`role`, `node_name` and `disk_directory` are those of the first of `roles`."""

    def __init__(self, address: str, roles: list[str], log_directory: Path) -> None:
        super().__init__(MEMORY_DIRECTORY / address, MEMORY_DIRECTORY / "generated", address)
        self.roles = roles
        self.role = roles[0]
        self.node_name = f"{self.role.replace('_', '-')}-{address}"
        self.disk_directory = self.data_directory / self.node_name
        self.disk_directory.mkdir(parents=True)
        (self.data_directory / "logs").symlink_to(log_directory)
        self.shim = create_control_file(self.data_directory / "shim_control")
        run_program("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", self.disk_directory)
        self._create_network()

    def _create_network(self) -> None:
        namespace_path = self.data_directory / "network_namespace"
        namespace_path.touch()
        run_program("unshare", f"--net={namespace_path}", "true")
        self._enter_command = ("nsenter", f"--net={namespace_path}")
        configure_network(*self._enter_command, is_router=False)
        run_program("ip", "link", "add", self.name, "up", "type", "veth", "peer", "eth0", "netns", namespace_path)
        run_program(*self._enter_command, "ip", "link", "set", "eth0", "up")
        run_program(*self._enter_command, "ip", "address", "add", self.name, "peer", CLIENT_ADDRESS, "dev", "eth0")
        run_program(*self._enter_command, "ip", "route", "add", "default", "via", CLIENT_ADDRESS)
        run_program("ip", "address", "add", CLIENT_ADDRESS, "peer", self.name, "dev", self.name)

    def start_processes(self) -> None:
        variables = (f"LD_PRELOAD={MEMORY_DIRECTORY}/shim.so", f"FAULT_CONTROL_FILE={self.data_directory}/shim_control")
        options = ("--bundle", self.bundle_path, "--data-dir", self.data_directory)
        run_program(*self._enter_command, "env", *variables, BINARY_PATH, "deploy", "up", *options)
        self.read_state()

    def send_signal(self, signal_number: int) -> None:
        for pid in self.list_pids():
            with suppress(ProcessLookupError):
                os.killpg(pid, signal_number)

    def count_running_processes(self) -> int:
        """The caller is the init process of its namespace, so it reaps the daemons."""
        for pid in self.list_pids():
            with suppress(ChildProcessError):
                os.waitpid(pid, os.WNOHANG)
        return sum(map(psutil.pid_exists, self.list_pids()))

    def end_processes(self, signal_number: int) -> None:
        self.send_signal(signal_number)
        wait_until(lambda: self.count_running_processes() == 0)

    def resize_disk(self, byte_count: int) -> None:
        run_program("mount", "--options-mode=ignore", "-o", f"remount,size={byte_count}", self.disk_directory)


def start_testbed(
    log_directory: Path,
    worker_count: int = HOST_COUNTS["worker"],
    settings: dict = SETTINGS,
    role_lists: list[list[str]] | None = None,
) -> list[IsolatedHost]:
    """First executes the calling program again in new namespaces. Sets SPLITPLAN_* for its child processes.

    `role_lists` has the roles of each host. By default, each host has one role.
    """
    if not os.environ.pop("FAULT_HAS_NAMESPACES", ""):
        command = [*NAMESPACE_COMMAND, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, {**os.environ, "FAULT_HAS_NAMESPACES": "1"})
    log_directory.mkdir(parents=True)
    run_program("mount", "-t", "tmpfs", "testbed", MEMORY_DIRECTORY)
    configure_network(is_router=True)
    # Partition rules must precede local delivery to affect the packets that are addressed to the clients.
    run_program("ip", "rule", "add", "priority", 1000, "lookup", "local")
    run_program("ip", "rule", "delete", "priority", 0)
    build_shim(MEMORY_DIRECTORY / "shim.so")

    host_counts = HOST_COUNTS | {"worker": worker_count}
    role_lists = role_lists or [[role] for role, host_count in host_counts.items() for _ in range(host_count)]
    hosts = [IsolatedHost(f"10.0.0.{index + 1}", roles, log_directory) for index, roles in enumerate(role_lists)]
    host_entries = [{"name": host.name, "roles": host.roles} for host in hosts]
    cluster_file_path = MEMORY_DIRECTORY / "cluster_file.json"
    cluster_file_path.write_text(
        json.dumps({"hosts": host_entries, "public_names": ["127.0.0.1"], "settings": settings})
    )
    hosts[0].run_command("deploy", "generate", cluster_file_path, "--output-dir", hosts[0].generated_directory)
    start_hosts(hosts)
    os.environ.update(hosts[-1].get_environment())
    return hosts
