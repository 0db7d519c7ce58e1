"""A `load --create` whose table another load creates meanwhile must append or be retryable (D6, L1)."""

import os
import signal

import pytest

from harness.cluster import wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.commands import fetch_shell_rows, start_command
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import get_process_state

# The first file creates the table. Each second file can be appended to it.
FILE_PAIRS = {
    "column_order": ("id,weight\n1,2\n", "weight,id\n3,2\n"),
    "inferred_type": ("id,weight\n1,2.5\n", "id,weight\n2,3\n"),
}


@pytest.mark.parametrize("is_concurrent", [True, pytest.param(False, id="control")])
def test_second_create_appends(start_cluster, tmp_path, is_concurrent):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2)
    first_endpoint, second_endpoint = (get_process(cluster, f"coordinator-{index}")["address"] for index in (0, 1))
    first_path, second_path = tmp_path / "first.csv", tmp_path / "second.csv"
    for table_name, (first_content, second_content) in FILE_PAIRS.items():
        first_path.write_text(first_content)
        second_path.write_text(second_content)
        # The pause only makes the overlap of the two loads deterministic.
        restart_with_environment(cluster, "coordinator-1", SPLITPLAN_PAUSE_AT="commit.before_queue")
        pid = get_process(cluster, "coordinator-1")["pid"]
        first_load = ("load", table_name, first_path, "--create", "--endpoint", first_endpoint)
        if not is_concurrent:
            cluster.run_command(*first_load, timeout=60)
        second_load = ("load", table_name, second_path, "--create", "--endpoint", second_endpoint)
        load = start_command(cluster, *second_load)
        try:
            wait_until(lambda pid=pid: get_process_state(pid) == "T")
            if is_concurrent:
                cluster.run_command(*first_load, timeout=60)
        finally:
            os.kill(pid, signal.SIGCONT)
        error = load.communicate(timeout=60)[1]
        assert load.returncode in (0, os.EX_TEMPFAIL), error
        if load.returncode == os.EX_TEMPFAIL:
            cluster.run_command(*second_load, timeout=60)
        assert fetch_shell_rows(cluster, f"SELECT id FROM wh.{table_name} ORDER BY id") == [(1,), (2,)]
