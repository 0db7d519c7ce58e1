"""Hosts with every role that are paused, starved of CPU or restarted."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from harness.cluster import connect_warehouse, wait_until
from harness.deployment import DeployedHost, run_deployment, start_hosts

ALL_ROLES = ["catalog", "object_store", "worker", "coordinator", "load_balancer"]
# Without probes, the wait would last until a keepalive or Garage's RPC timed out, which takes at least this long.
TIMEOUT_SECONDS = 10
ROW_COUNT = 200_000
SETTINGS = {"worker": {"thread_count": 2, "memory_limit_bytes": 1 << 30}}
COORDINATOR_PORT = 7410
SHUFFLE_SQL = "SELECT count(*) FROM (SELECT padding FROM wh.numbers GROUP BY padding HAVING min(i) % 2 = 0)"


def fetch_rows(client, sql):
    return client.execute(sql).fetchall()


def test_cold_reads_and_commits_continue_while_any_host_is_paused(tmp_path):
    with run_deployment(tmp_path, *[ALL_ROLES] * 3, settings=SETTINGS) as deployment, ThreadPoolExecutor() as executor:
        for index, host in enumerate(deployment.hosts):
            source = f"SELECT i, hash(i + {index}) AS padding FROM range({ROW_COUNT}) t(i)"
            host.load_query(f"cold_{index}", source, "--create")
            clients = [host.connect_client(threads=1) for _ in range(6)]
            with ExitStack() as stack:
                for pid in host.list_pids():
                    os.killpg(pid, signal.SIGSTOP)
                    stack.callback(os.killpg, pid, signal.SIGCONT)
                sql = f"SELECT sum(i % 2) FROM wh.cold_{index}"
                for result in [executor.submit(fetch_rows, client, sql) for client in clients]:
                    assert result.result(TIMEOUT_SECONDS) == [(ROW_COUNT // 2,)]
                commit = executor.submit(host.load_query, "numbers", f"SELECT {index} AS n", "--create")
                assert commit.result(TIMEOUT_SECONDS)["row_count"] == 1
        assert fetch_rows(clients[0], "FROM wh.numbers ORDER BY n") == [(0,), (1,), (2,)]


@contextmanager
def repeat_in_background(function):
    stop_event = threading.Event()

    def run_loop():
        while not stop_event.is_set():
            function()

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(run_loop)
        try:
            yield
        finally:
            stop_event.set()
        result.result()


def run_for_one_slice(host):
    """Repeated calls give the host's processes a tenth of the time, which is enough to answer every probe."""
    for signal_number, seconds in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
        for pid in host.list_pids():
            os.killpg(pid, signal_number)
        time.sleep(seconds)


def read_log(host, role):
    return (host.data_directory / "logs" / f"{role}-{host.name}.log").read_text()


def check_shuffle(client):
    assert fetch_rows(client, SHUFFLE_SQL) == [(ROW_COUNT // 2,)]


def test_no_query_fails_while_hosts_are_starved_or_restart(tmp_path):
    with run_deployment(tmp_path, *[ALL_ROLES] * 3, settings=SETTINGS) as deployment:
        hosts = deployment.hosts
        hosts[0].load_query("numbers", f"SELECT i, hash(i) AS padding FROM range({ROW_COUNT}) t(i)", "--create")
        client = hosts[0].connect_client(threads=1)
        with repeat_in_background(lambda: check_shuffle(client)):
            leader = wait_until(lambda: next(filter(DeployedHost.is_catalog_leader, hosts), None))
            direct_client = connect_warehouse(f"{leader.name}:{COORDINATOR_PORT}", leader.token, leader.ca_path)
            with repeat_in_background(lambda: run_for_one_slice(leader)):
                wait_until(lambda: any(host.is_catalog_leader() for host in hosts if host is not leader))
                wait_until(lambda: "waits far longer for a core" in read_log(leader, "coordinator"))
                check_shuffle(direct_client)
            for host in hosts:
                host.stop_processes()
                host.start_processes()
            for host in hosts:
                host.kill_process(f"worker-{host.name}")
            start_hosts(hosts)
        check_shuffle(client)
