"""A server that crashes serves again without an operator."""

import os
import signal

import pytest

from harness.cluster import run_cluster, wait_until

SUM_SQL = "SELECT sum(id % 7) FROM wh.shipments"


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_queries_succeed_after_every_node_of_a_role_crashes(tmp_path, role):
    with run_cluster(tmp_path, "--workers", 2, "--worker-threads", 1, "--worker-memory", "1GiB") as cluster:
        cluster.load_query("shipments", "SELECT i AS id FROM range(7000) t(i)", "--create")
        with cluster.connect_client(threads=1) as client:
            for signal_number in (signal.SIGSEGV, signal.SIGABRT, signal.SIGSEGV):
                assert client.execute(SUM_SQL).fetchall() == [(21000,)]
                cluster.start_processes()  # Waits until every node is ready.
                pids = cluster.list_pids(role)
                for pid in pids:
                    os.kill(pid, signal_number)
                cluster.expected_crash_count += len(pids)
                wait_until(lambda: cluster.count_crashes() == cluster.expected_crash_count)
            assert client.execute(SUM_SQL).fetchall() == [(21000,)]
        cluster.run_command("cluster", "status", "--data-dir", tmp_path)
