"""Reduces the monitors' samples to what the hosts and their processes did in an interval."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from bench.scale.hosts import BENCHMARK_ROLES, CLUSTER_ROLES, HostsFile
from bench.scale.records import SAMPLES_FILE_SUFFIX, Record, read_records
from bench.scale.summary import compute_mean

CPU_STATES = ("user", "system", "iowait", "steal", "idle")


class HostUsage:
    def __init__(self, hosts_file: HostsFile, record_directory: Path) -> None:
        self._hosts_file = hosts_file
        self._samples: dict[str, list[Record]] = defaultdict(list)
        for sample in sorted(read_records(record_directory, f"*{SAMPLES_FILE_SUFFIX}"), key=lambda item: item["time"]):
            self._samples[sample["host"]].append(sample)
        self.machine_count = len({samples[-1]["machine_id"] for samples in self._samples.values()})

    def count_worker_cores(self) -> int:
        thread_count = self._hosts_file.settings.get("worker", {}).get("thread_count")
        workers = [name for name in self._hosts_file.list_hosts("worker") if name in self._samples]
        return sum(thread_count or self._samples[name][-1]["core_count"] for name in workers)

    def summarize_interval(self, begin_time: float, end_time: float) -> dict[str, dict[str, object]]:
        """Returns a row for the hosts with each set of roles, or one for a single machine, and one for each process."""
        groups: dict[str, list[list[Record]]] = defaultdict(list)
        for name, samples in self._samples.items():
            # Includes the samples on either side of the interval.
            pairs = [
                pair
                for pair in itertools.pairwise(samples)
                if pair[1]["time"] > begin_time and pair[0]["time"] < end_time
            ]
            if pairs:
                groups[", ".join(self._hosts_file.roles[name])].append([pairs[0][0], *(pair[1] for pair in pairs)])
        all_hosts = list(itertools.chain(*groups.values()))
        if self.machine_count == 1 and all_hosts:
            groups = {"the only machine": all_hosts[:1]}
        rows = {
            f"Hosts: {roles}": summarize_hosts(hosts, begin_time, end_time)
            for roles, hosts in sorted(groups.items(), key=lambda item: get_role_rank(item[0]))
        }
        for role in CLUSTER_ROLES:
            processes = [
                [
                    sample["processes"][role] | {"time": sample["time"]}
                    for sample in samples
                    if role in sample["processes"]
                ]
                for samples in all_hosts
            ]
            if processes := [samples for samples in processes if len(samples) > 1]:
                rows[f"Processes: {role}"] = summarize_processes(processes, begin_time, end_time)
        return rows

    def compute_host_shares(self, name: str, begin_time: float, end_time: float) -> dict[str, float]:
        return compute_cpu_shares([self._samples[name]], begin_time, end_time) if name in self._samples else {}


def get_role_rank(roles: str) -> int:
    return next((index for index, role in enumerate(CLUSTER_ROLES + BENCHMARK_ROLES) if role in roles), 0)


def compute_rate(samples: list[Record], counter: str, begin_time: float, end_time: float) -> float:
    """Returns the counter's mean increase per second. It omits the step in which a restart resets the counter."""
    increase = seconds = 0.0
    for earlier, later in itertools.pairwise(samples):
        overlap = min(later["time"], end_time) - max(earlier["time"], begin_time)
        if overlap > 0 and later[counter] >= earlier[counter]:
            increase += (later[counter] - earlier[counter]) * overlap / (later["time"] - earlier["time"])
            seconds += overlap
    return increase / seconds if seconds else 0


def compute_cpu_shares(hosts: list[list[Record]], begin_time: float, end_time: float) -> dict[str, float]:
    """Returns percentages by state."""
    cores = {
        state: sum(compute_rate(samples, f"{state}_seconds", begin_time, end_time) for samples in hosts)
        for state in CPU_STATES
    }
    return {state: 100 * value / (sum(cores.values()) or 1) for state, value in cores.items()}


def summarize_hosts(hosts: list[list[Record]], begin_time: float, end_time: float) -> dict[str, object]:
    def compute_mean_rate(counter: str) -> float:
        return compute_mean([compute_rate(samples, counter, begin_time, end_time) for samples in hosts])

    def reduce_gauge(reduce: Callable[..., float], gauge: str) -> float:
        return reduce(sample[gauge] for samples in hosts for sample in samples)

    return {
        "Count": len(hosts),
        "User, kernel, I/O wait, stolen, idle, %": tuple(
            map(round, compute_cpu_shares(hosts, begin_time, end_time).values())
        ),
        "Disk read, written, MB/s": (compute_mean_rate("disk_read_mb"), compute_mean_rate("disk_write_mb")),
        "Disk busy, %": round(100 * compute_mean_rate("disk_busy_seconds")),
        "Sent, received, MB/s": (compute_mean_rate("sent_mb"), compute_mean_rate("received_mb")),
        "Least free disk, GB": reduce_gauge(min, "free_disk_gb"),
        "Highest load": reduce_gauge(max, "load_average"),
    }


def summarize_processes(processes: list[list[Record]], begin_time: float, end_time: float) -> dict[str, object]:
    def list_rates(counter: str) -> list[float]:
        return [compute_rate(samples, counter, begin_time, end_time) / 1000 for samples in processes]

    cores = [user + system for user, system in zip(list_rates("user_ms"), list_rates("system_ms"), strict=True)]
    return {
        "Count": len(processes),
        "Disk read, written, MB/s": (
            compute_mean(list_rates("disk_read_kb")),
            compute_mean(list_rates("disk_write_kb")),
        ),
        "Cores: user, kernel": (compute_mean(list_rates("user_ms")), compute_mean(list_rates("system_ms"))),
        "Cores: least, most": (min(cores), max(cores)),
        "Most MiB, threads": tuple(
            max(sample[gauge] for samples in processes for sample in samples)
            for gauge in ("resident_mib", "thread_count")
        ),
    }
