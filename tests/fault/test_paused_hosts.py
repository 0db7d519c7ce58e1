"""A paused host keeps its connections open, so only probes can tell the others to stop waiting for it."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness.deployment import run_deployment

ALL_ROLES = ["catalog", "object_store", "worker", "coordinator", "load_balancer"]
# Without probes, the wait would last until a keepalive or Garage's RPC timed out, which takes at least this long.
TIMEOUT_SECONDS = 10
ROW_COUNT = 200_000


def fetch_rows(client, sql):
    return client.execute(sql).fetchall()


def test_cold_reads_and_commits_continue_while_any_host_is_paused(tmp_path):
    settings = {"worker": {"thread_count": 2, "memory_limit_bytes": 1 << 30}}
    with run_deployment(tmp_path, *[ALL_ROLES] * 3, settings=settings) as deployment, ThreadPoolExecutor() as executor:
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
