"""Deployments of several hosts, on loopback addresses or in network namespaces."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import BINARY_PATH
from harness.configuration import write_json
from harness.processes import is_running


class Deployment:
    """A deployment whose hosts are loopback addresses. Use it as a context manager, which stops every host."""

    def __init__(self, directory, binary_path=BINARY_PATH):
        self.directory, self.binary_path = directory, binary_path
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.cluster_file = {"hosts": [], "settings": {"worker": {"thread_count": 1, "memory_limit_bytes": 1 << 30}}}
        self.environment = {**os.environ, "AWS_EC2_METADATA_DISABLED": "true"}

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for host in self.cluster_file["hosts"]:
            self.run_command("cluster", "down", "--data-dir", self.directory / host["name"], check=False)

    def get_command_prefix(self, host_name):
        return []

    def make_host_name(self, number):
        return f"{self.subnet}.{number}"

    def run_command(self, *arguments, check=True, host_name=None):
        command = [*self.get_command_prefix(host_name), self.binary_path, *map(str, arguments)]
        result = subprocess.run(command, env=self.environment, text=True, capture_output=True, timeout=400)
        assert not (check and result.returncode), f"{arguments[:2]} exited with {result.returncode}: {result.stderr}"
        return result

    def add_hosts(self, *role_lists):
        """Generates the bundles and returns the names of the new hosts, which it does not start."""
        hosts = self.cluster_file["hosts"]
        for roles in role_lists:
            hosts.append({"name": self.make_host_name(len(hosts) + 1), "roles": roles})
        output_directory = self.directory / "generated"
        path = write_json(self.directory / "cluster_file.json", self.cluster_file)
        output = self.run_command("deploy", "generate", path, "--output-dir", output_directory).stdout
        self.environment.update(
            SPLITPLAN_ENDPOINT=output.split()[-1].rstrip("."),
            SPLITPLAN_TOKEN=(output_directory / "root.token").read_text().strip(),
            SPLITPLAN_CA_FILE=str(output_directory / "ca.pem"),
        )
        return [host["name"] for host in hosts[len(hosts) - len(role_lists) :]]

    def start_host(self, name, *options, bundle_name=None, check=True):
        bundle_path = self.directory / f"generated/hosts/{bundle_name or name}.json"
        arguments = ("deploy", "up", "--bundle", bundle_path, "--data-dir", self.directory / name, *options)
        return self.run_command(*arguments, check=check, host_name=name)

    def start_hosts(self, *names):
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self.start_host, names))

    def stop_host(self, name):
        self.run_command("cluster", "down", "--data-dir", self.directory / name)

    def replace_disk(self, name):
        self.stop_host(name)
        shutil.rmtree(self.directory / name)
        self.start_hosts(name)

    def get_status_code(self, name):
        arguments = ("cluster", "status", "--data-dir", self.directory / name)
        result = self.run_command(*arguments, check=False, host_name=name)
        if result.returncode != 0:
            print(f"`cluster status` on {name} exited with {result.returncode}:", result.stdout, result.stderr)
        return result.returncode

    def list_blocks(self, name):
        """Returns the names of the block files on the host's disk."""
        paths = (self.directory / name).glob("object-store-*/data/*/*/*")
        return {path.name for path in paths if not path.suffix}


class NamedDeployment(Deployment):
    """A deployment whose hosts have names. Each has its own network namespace, behind a router in another one."""

    ROUTER_ADDRESS = "10.0.0.254"

    def __enter__(self):
        self.processes, self.pids, self.addresses = [], {}, {}
        (self.directory / "hosts").write_text("127.0.0.1 localhost\n")
        self.pids[None] = self.start_namespace("unshare", "--map-root-user", "--net", "--mount")
        (self.directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
        for name in ("hosts", "resolv.conf"):
            self.run_script(None, f"mount --bind {self.directory}/{name} /etc/{name}")
        self.run_script(None, "echo 1 > /proc/sys/net/ipv4/ip_forward")
        return self

    def __exit__(self, *exception):
        super().__exit__(*exception)
        for process in self.processes:
            process.communicate()

    def start_namespace(self, *command):
        command += ("sh", "-c", "ip link set lo up && echo && cat")
        self.processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert self.processes[-1].stdout.readline()
        return self.processes[-1].pid

    def run_script(self, host_name, script):
        subprocess.run([*self.get_command_prefix(host_name), "sh", "-ec", script], check=True)

    def get_command_prefix(self, host_name):
        return ["nsenter", f"--target={self.pids[host_name]}", "--user", "--preserve-credentials", "--net", "--mount"]

    def make_host_name(self, number):
        self.create_machine(f"host{number}")
        return f"host{number}"

    def create_machine(self, name):
        """Gives `name` a new network namespace with a new address."""
        pid = self.pids[name] = self.start_namespace(*self.get_command_prefix(None), "unshare", "--net")
        address = self.addresses[name] = f"10.0.0.{len(self.processes)}"
        device, router = f"veth{len(self.processes)}", self.ROUTER_ADDRESS
        self.run_script(None, f"ip link add {device} up type veth peer name eth0 netns {pid}")
        self.run_script(None, f"ip address add {router} peer {address} dev {device}")
        self.run_script(name, f"ip link set eth0 up; ip address add {address} peer {router} dev eth0")
        self.run_script(name, f"ip route add default via {router}")
        with (self.directory / "hosts").open("r+") as file:
            file.write(
                "127.0.0.1 localhost\n" + "".join(f"{value:15} {key}\n" for key, value in self.addresses.items())
            )


class RevertibleDeployment(Deployment):
    """A deployment whose hosts can be paused, and whose disks can be saved and reverted."""

    def __exit__(self, *exception):
        for host in self.cluster_file["hosts"]:
            with contextlib.suppress(OSError):
                self.signal_host(host["name"], signal.SIGCONT)
        super().__exit__(*exception)

    def stop_hosts(self, *names):
        for name in names:
            self.run_command("cluster", "down", "--data-dir", self.directory / name)

    def signal_host(self, name, signal_number):
        for process in json.loads((self.directory / name / "cluster.json").read_text())["processes"]:
            if is_running(process["pid"]):
                os.killpg(process["pid"], signal_number)

    def save_disks(self, *names):
        """Copies the disk of each host while that host is stopped."""
        for name in names:
            self.stop_hosts(name)
            shutil.copytree(self.directory / name, self.directory / f"{name}.old", symlinks=True)
            self.start_host(name)

    def revert_disks(self, *names):
        """Puts back the copies of save_disks. The hosts must be stopped."""
        for name in names:
            shutil.rmtree(self.directory / name)
            (self.directory / f"{name}.old").rename(self.directory / name)

    def get_config_path(self, name):
        return next((self.directory / name).glob("coordinator-*/config.json"))

    def count_objects(self, name):
        """Returns the number of entries in this host's replica of Garage's object table."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(f"http://{name}:7443/metrics", timeout=10).read().decode()
        return int(re.search(r'^table_size{table_name="object"} (\d+)', metrics, re.MULTILINE)[1])
