"""While a call of the relational API waits for the cluster, other Python threads must run, so that one can call
interrupt().
"""

import json
import os
import signal
import subprocess
import sys

import pytest

from harness.cluster import BUILD_DIRECTORY

PAUSE_SECONDS = 6
CLIENT_SOURCE = """
import json, sys, threading, time
import duckdb

extension_path, endpoint, expression = sys.argv[1:]
connection = duckdb.connect(config={"allow_unsigned_extensions": True, "autoinstall_known_extensions": False})
connection.execute(f"SET enable_progress_bar = false; LOAD '{extension_path}'; ATTACH 'splitplan:{endpoint}' AS wh")
relation = connection.sql("SELECT id FROM wh.shipments")
print("connected", flush=True)
sys.stdin.readline()
tick_times = [time.monotonic()]

def record_ticks():
    while True:
        time.sleep(0.02)
        tick_times.append(time.monotonic())

threading.Thread(target=record_ticks, daemon=True).start()
assert eval(expression).fetchall()
time.sleep(0.1)
print(json.dumps(max(later - earlier for earlier, later in zip(tick_times, tick_times[1:]))))
"""


def measure_longest_thread_stall(start_cluster, expression):
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    cluster.create_table("shipments", "SELECT i AS id FROM range(10) source(i)")
    extension_path = BUILD_DIRECTORY / "lib/splitplan.duckdb_extension"
    command = [sys.executable, "-c", CLIENT_SOURCE, extension_path, cluster.state["endpoint"], expression]
    (coordinator_pid,) = cluster.list_pids("coordinator")
    with subprocess.Popen(
        command, env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        assert client.stdout.readline() == "connected\n"
        os.kill(coordinator_pid, signal.SIGSTOP)
        try:
            print(file=client.stdin, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                client.wait(PAUSE_SECONDS)
        finally:
            os.kill(coordinator_pid, signal.SIGCONT)
        return json.loads(client.communicate(timeout=60)[0])


@pytest.mark.xfail(reason="relation_holds_interpreter_lock", strict=True)
@pytest.mark.parametrize(
    "expression", ["connection.table('wh.shipments')", "relation.filter('id > 3')", "relation.aggregate('sum(id)')"]
)
def test_other_threads_run_during_relation_call(start_cluster, expression):
    assert measure_longest_thread_stall(start_cluster, expression) < PAUSE_SECONDS / 3


def test_other_threads_run_during_sql_control(start_cluster):
    assert measure_longest_thread_stall(start_cluster, "connection.sql('FROM wh.shipments')") < PAUSE_SECONDS / 3
