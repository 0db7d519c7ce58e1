"""Overloads a TLS deployment from many simulated nodes. The catalog and the object store get one core each."""

import argparse
import subprocess
import tempfile
from pathlib import Path

import psutil

from bench.testbed import get_cpu_seconds, restrict_cores
from harness.cluster import BUILD_DIRECTORY
from harness.deployment import DeployedHost, run_deployment, start_hosts


def restart_on_core(hosts: list[DeployedHost], core: int) -> list[int]:
    """Returns the ids of the new processes. A restart makes them size their thread pools for one core."""
    for host in hosts:
        host.stop_processes()
    with restrict_cores({core}):
        start_hosts(hosts)
    parents = [psutil.Process(pid) for host in hosts for pid in host.list_pids()]
    return [process.pid for parent in parents for process in [parent, *parent.children()]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=["registration", "reads", "commits"])
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--cores", type=int, nargs=2, default=[0, 1], help="of the catalog and the object store")
    parser.add_argument("--programs", nargs="+", default=[BUILD_DIRECTORY / "bench" / "metadata_benchmark"])
    options = parser.parse_args()
    roles = [["catalog"]] * 3 + [["object_store"], ["coordinator", "worker"]]
    with tempfile.TemporaryDirectory() as directory, run_deployment(Path(directory), *roles) as deployment:
        *catalog_hosts, store_host, client_host = deployment.hosts
        client_host.stop_processes()
        pids = restart_on_core(catalog_hosts, options.cores[0]) + restart_on_core([store_host], options.cores[1])
        (config_path,) = client_host.data_directory.glob("coordinator-*/config.json")
        for program in options.programs:
            start_seconds = get_cpu_seconds(pids)
            command = [program, f"--config={config_path}", f"--nodes={options.nodes}", options.benchmark]
            output = subprocess.check_output(command, text=True)
            print(f"{program} {output} server_cpu_seconds={get_cpu_seconds(pids) - start_seconds:.1f}", flush=True)


if __name__ == "__main__":
    main()
