"""Ctrl-C in Python must end a query whose upload strategy is measuring the remote side (C7, I2)."""

import signal
import subprocess
import sys
import time

import pytest

from harness.cluster import EXTENSION_PATH, REPOSITORY_ROOT, wait_until

CLIENT = """
import signal, sys, time
import splitplan
signal.signal(signal.SIGINT, signal.default_int_handler)
extension_path, thread_count, row_count = sys.argv[1:]
config = {"threads": int(thread_count), "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
connection = splitplan.connect(config=config, extension_path=extension_path)
connection.execute(f"CREATE TABLE plan AS SELECT (hash(range) >> 1)::BIGINT AS id FROM range({row_count})")
try:
    connection.execute('''
        SELECT count(*) FROM plan JOIN (
            SELECT a.route_id, max(hash(a.weight, b.weight) >> 1)::BIGINT AS id
            FROM wh.shipments a JOIN wh.shipments b ON a.route_id // 100 = b.route_id // 100 GROUP BY 1
        ) USING (id)''').fetchall()
except (KeyboardInterrupt, RuntimeError):
    time.sleep(60)  # As in a notebook, the process continues.
"""
CANCELLATION_TIMEOUT_SECONDS = 12  # The documented delay is 3 s.


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.create_table("shipments", "SELECT range % 1000 AS route_id, hash(range) AS weight FROM range(600000)")
    return small_cluster


def check_ctrl_c_cancels(cluster, thread_count, row_count):
    cluster.wait_until_idle()
    arguments = [sys.executable, "-c", CLIENT, str(EXTENSION_PATH), str(thread_count), str(row_count)]
    environment = cluster.environment | {"PYTHONPATH": str(REPOSITORY_ROOT / "python")}
    with cluster.connect_client(threads=1) as observer, subprocess.Popen(arguments, env=environment) as client:
        try:
            wait_until(lambda: observer.execute("FROM splitplan_queries()").fetchall())
            time.sleep(2)
            client.send_signal(signal.SIGINT)
            wait_until(
                lambda: not observer.execute("FROM splitplan_queries()").fetchall(), CANCELLATION_TIMEOUT_SECONDS
            )
        finally:
            client.kill()


# With several threads, it depends on which thread takes the task.
@pytest.mark.xfail(reason="ctrl_c_waits_for_upload_strategy", raises=TimeoutError)
@pytest.mark.parametrize("thread_count", [1, 4])
def test_ctrl_c_with_an_upload_over_16_mib(warehouse, thread_count):
    check_ctrl_c_cancels(warehouse, thread_count, row_count=3_000_000)


@pytest.mark.parametrize("thread_count", [1, 4])
def test_ctrl_c_with_a_small_upload_control(warehouse, thread_count):
    check_ctrl_c_cancels(warehouse, thread_count, row_count=1000)
