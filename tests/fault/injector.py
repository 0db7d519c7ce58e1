"""The faults. Each method of FaultInjector injects one, keeps it for its duration, and repairs it."""

import json
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from fault.testbed import CLIENT_ADDRESS, DISK_BYTES, IsolatedHost, run_program
from harness.bucket import Bucket
from harness.cluster import wait_until
from harness.deployment import start_hosts

TRIGGER_TIMEOUT_SECONDS = 8
MAX_REMAINING_DISK_BYTES = 64 << 10


@dataclass(frozen=True)
class Fault:
    name: str  # A method of FaultInjector.
    role: str
    arguments: tuple
    duration_seconds: float
    seed: int  # Selects the hosts and byte offsets.


class FaultNotTriggeredError(Exception):
    """The workload did not reach the code or data to which the fault applies."""


@contextmanager
def drop_packets(address_pairs: list[tuple[str, str]]) -> Iterator[None]:
    with ExitStack() as stack:
        for source, destination in address_pairs:
            # Concurrent faults can add the same pair. The unused table number makes each rule unique.
            rule = ("priority", 1, "from", source, "to", destination, "table", random.getrandbits(31), "blackhole")
            run_program("ip", "rule", "add", *rule)
            stack.callback(run_program, "ip", "rule", "delete", *rule)
        yield


class FaultInjector:
    def __init__(self, fault: Fault, hosts: list[IsolatedHost], table_names: list[str]) -> None:
        self._duration_seconds = fault.duration_seconds
        self._hosts = hosts
        self._generator = random.Random(fault.seed)
        self._table_name = self._generator.choice(table_names)
        self.host = self._generator.choice(self._list_hosts(fault.role))

    def kill_host(self) -> None:
        self._restart_hosts([self.host], signal.SIGKILL)

    def terminate_host(self) -> None:
        self._restart_hosts([self.host], signal.SIGTERM)

    def kill_role(self) -> None:
        self._restart_hosts(self._list_hosts(self.host.role), signal.SIGKILL)

    def kill_cluster(self) -> None:
        self._restart_hosts(self._hosts, signal.SIGKILL)

    def pause_host(self) -> None:
        self.host.send_signal(signal.SIGSTOP)
        time.sleep(self._duration_seconds)
        self.host.send_signal(signal.SIGCONT)

    def isolate_host(self) -> None:
        with drop_packets([("all", self.host.name), (self.host.name, "all")]):
            time.sleep(self._duration_seconds)

    def starve_host(self) -> None:
        """The host's processes run for a tenth of the time, in slices short enough for them to answer every probe."""
        end_time = time.monotonic() + self._duration_seconds
        while time.monotonic() < end_time:
            self.host.send_signal(signal.SIGSTOP)
            time.sleep(0.045)
            self.host.send_signal(signal.SIGCONT)
            time.sleep(0.005)

    def terminate_role(self) -> None:
        self._restart_hosts(self._list_hosts(self.host.role), signal.SIGTERM)

    def restart_hosts_in_turn(self) -> None:
        for host in self._hosts:
            self._restart_hosts([host], signal.SIGTERM)

    def partition_host(self, direction: str) -> None:
        """`direction` is inbound, outbound or both. The peers are all hosts or a random half."""
        peers = [CLIENT_ADDRESS, *(host.name for host in self._hosts)]
        peers = self._generator.choice([["all"], self._generator.sample(peers, len(peers) // 2)])
        address_pairs = [(peer, self.host.name) for peer in peers if direction != "outbound"]
        address_pairs += [(self.host.name, peer) for peer in peers if direction != "inbound"]
        with drop_packets(address_pairs):
            time.sleep(self._duration_seconds)

    def crash_at_point(self, fault_point: str) -> None:
        with self._stall_thread(fault_point):
            self.host.end_processes(signal.SIGKILL)
        self.kill_host()

    def stall_at_point(self, fault_point: str) -> None:
        with self._stall_thread(fault_point):
            time.sleep(self._duration_seconds)

    def drop_catalog_reply(self) -> None:
        """The swap is applied. Its reply is delayed, or lost if the duration exceeds the keepalive timeout."""
        address_pairs = [(member.name, self.host.name) for member in self._list_hosts("catalog")]
        with ExitStack() as stack:
            with self._stall_thread("commit.before_swap"):
                stack.enter_context(drop_packets(address_pairs))
            time.sleep(self._duration_seconds)

    def drop_commit_reply(self) -> None:
        with self._stall_thread("commit.before_acknowledgement"):
            self._restart_hosts(self._list_hosts("load_balancer"), signal.SIGKILL)

    def jump_clock(self, offset_seconds: int) -> None:
        with self.host.shim.override_settings(clock_offset_seconds=offset_seconds):
            time.sleep(self._duration_seconds)

    def fail_http_requests(self, setting_name: str) -> None:
        self._fail_socket_calls(setting_name, percent=self._generator.choice([30, 100]))

    def interrupt_streams(self) -> None:
        self._fail_socket_calls("interrupted_send_percent", percent=2)

    def fill_disk(self) -> None:
        self._fill_disks({self.host: 0})

    def fill_disks_during_writes(self, host_count: int) -> None:
        hosts = self._generator.sample(self._list_hosts(self.host.role), host_count)
        self._fill_disks({host: self._generator.randrange(MAX_REMAINING_DISK_BYTES) for host in hosts})

    def erase_disks_in_turn(self) -> None:
        """Erases each disk of the role as soon as the previous host is ready."""
        for host in self._list_hosts(self.host.role):
            host.end_processes(signal.SIGKILL)
            delete_files(host)
            host.start_processes()

    def restore_old_disks_in_turn(self) -> None:
        self._restore_old_disks(self._list_hosts(self.host.role))

    def erase_disk(self) -> None:
        self.host.end_processes(signal.SIGKILL)
        delete_files(self.host)
        self.kill_host()

    def erase_disk_after_outage(self) -> None:
        """Another host of the role misses some writes first, so that only the third still has them."""
        other_hosts = [host for host in self._list_hosts(self.host.role) if host is not self.host]
        self._restart_hosts([self._generator.choice(other_hosts)], signal.SIGKILL)
        self.erase_disk()

    def restore_old_disk(self) -> None:
        self._restore_old_disks([self.host])

    def corrupt_cache_files(self) -> None:
        for path in self._list_cache_files():
            with suppress(FileNotFoundError), path.open("r+b") as file:
                content = self._corrupt_bytes(file.read())
                file.seek(0)
                file.write(content)
                file.truncate()
        time.sleep(self._duration_seconds)

    def delete_cache_files(self) -> None:
        for path in self._list_cache_files():
            path.unlink(missing_ok=True)
        time.sleep(self._duration_seconds)

    def corrupt_segment(self) -> None:
        self._damage_segment(lambda bucket, key, content: bucket.put_object(key, self._corrupt_bytes(content)))

    def delete_segment(self) -> None:
        self._damage_segment(lambda bucket, key, _: bucket.delete_object(key))

    def corrupt_view_segments(self) -> None:
        self._damage_view_segments(
            lambda bucket, key: bucket.put_object(key, self._corrupt_bytes(bucket.get_object(key)))
        )

    def delete_view_segments(self) -> None:
        self._damage_view_segments(Bucket.delete_object)

    def _fill_disks(self, free_bytes_by_host: dict[IsolatedHost, int]) -> None:
        for host, free_bytes in free_bytes_by_host.items():
            wait_until(partial(try_shrink_disk, host, free_bytes))
        time.sleep(self._duration_seconds)
        for host in free_bytes_by_host:
            host.resize_disk(DISK_BYTES)
        start_hosts(list(free_bytes_by_host))

    def _restore_old_disks(self, hosts: list[IsolatedHost]) -> None:
        for host in hosts:
            host.end_processes(signal.SIGKILL)
            run_program("cp", "--archive", host.disk_directory, host.data_directory / "backup")
            host.start_processes()
        time.sleep(1 + self._duration_seconds)
        for host in hosts:
            host.end_processes(signal.SIGKILL)
            delete_files(host)
            run_program("cp", "--archive", "--no-target-directory", host.data_directory / "backup", host.disk_directory)
            shutil.rmtree(host.data_directory / "backup")
            host.start_processes()

    def _damage_segment(self, damage_object) -> None:
        coordinator = self._list_hosts("coordinator")[0]
        bucket = Bucket(coordinator)
        try:
            key = coordinator.run_command("files", self._table_name).stdout.split()[0].split("/", 3)[3]
            content = bucket.get_object(key)
        except (RuntimeError, subprocess.CalledProcessError) as error:
            raise FaultNotTriggeredError(f"no live segment could be read: {error}") from error
        damage_object(bucket, key, content)
        self._delete_all_cache_files()
        time.sleep(1 + self._duration_seconds)
        bucket.put_object(key, content)

    def _damage_view_segments(self, damage_object) -> None:
        """Repairs nothing, and excuses no error: the cluster must scan the tables and rebuild the parts."""
        coordinator = self._list_hosts("coordinator")[0]
        bucket = Bucket(coordinator)
        listing = coordinator.run_command("materialized-view", "list", "--files", check=False).stdout
        damaged_count = 0
        for key in (key for view in json.loads(listing or "[]") for key in view["object_keys"]):
            with suppress(subprocess.CalledProcessError):  # Garbage collection can have deleted it.
                damage_object(bucket, key)
                damaged_count += 1
        if damaged_count == 0:
            raise FaultNotTriggeredError("no view had a segment")
        self._delete_all_cache_files()
        time.sleep(1 + self._duration_seconds)

    def _delete_all_cache_files(self) -> None:
        for worker in self._list_hosts("worker"):
            for path in worker.disk_directory.glob("data/column_cache/*.column"):
                path.unlink(missing_ok=True)

    def _fail_socket_calls(self, setting_name: str, percent: int) -> None:
        shims = [host.shim for host in self._list_hosts(self.host.role)]
        with ExitStack() as stack:
            for shim in shims:
                stack.enter_context(shim.override_settings(**{setting_name: percent}))
            wait_for_trigger(shims)
            time.sleep(self._duration_seconds)

    def _list_hosts(self, role: str) -> list[IsolatedHost]:
        return [host for host in self._hosts if host.role == role]

    def _list_cache_files(self):
        paths = sorted(self.host.disk_directory.glob("data/column_cache/*.column"))
        if not paths:
            raise FaultNotTriggeredError("the worker has no cache files")
        return paths

    def _corrupt_bytes(self, content: bytes) -> bytes:
        """Flips one bit or truncates."""
        offset = self._generator.randrange(max(len(content), 1))
        if not content or self._generator.random() < 0.3:
            return content[:offset]
        return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]

    def _restart_hosts(self, hosts: list[IsolatedHost], signal_number: int) -> None:
        for host in hosts:
            host.send_signal(signal_number)
        for host in hosts:
            host.end_processes(signal_number)
        time.sleep(self._duration_seconds)
        start_hosts(hosts)

    @contextmanager
    def _stall_thread(self, fault_point: str) -> Iterator[None]:
        """Enters the body once a thread of a node, which becomes `host`, is blocked at `fault_point`."""
        hosts = self._list_hosts("worker" if fault_point.startswith("merge.") else "coordinator")
        with ExitStack() as stack:
            overrides = {host: stack.enter_context(ExitStack()) for host in hosts}
            for host, override in overrides.items():
                override.enter_context(host.shim.override_settings(should_stall=1, fault_point=fault_point.encode()))
            wait_for_trigger([host.shim for host in hosts])
            self.host = max(hosts, key=lambda host: host.shim.trigger_count)
            for host in overrides.keys() - {self.host}:
                overrides[host].close()
            yield


def wait_for_trigger(shims) -> None:
    try:
        wait_until(lambda: any(shim.trigger_count for shim in shims), TRIGGER_TIMEOUT_SECONDS)
    except TimeoutError as error:
        raise FaultNotTriggeredError(f"trigger_count=0 after {TRIGGER_TIMEOUT_SECONDS} s") from error


def try_shrink_disk(host: IsolatedHost, free_bytes: int) -> bool:
    """Fails if the host writes more than `free_bytes` between the measurement and the remount."""
    with suppress(subprocess.CalledProcessError):
        host.resize_disk(shutil.disk_usage(host.disk_directory).used + free_bytes)
        return True
    return False


def delete_files(host: IsolatedHost) -> None:
    run_program("find", host.disk_directory, "-mindepth", 1, "-delete")
