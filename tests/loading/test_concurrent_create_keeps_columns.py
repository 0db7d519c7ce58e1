"""A file that lacks a column needs `--allow-missing-columns`, also if another load has just created the table (L1)."""

import os
import signal

import pytest

from harness.cluster import wait_until
from harness.cluster_faults import get_process, restart_with_environment
from harness.commands import start_command
from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import get_process_state


@pytest.mark.parametrize("is_concurrent", [True, pytest.param(False, id="control")])
def test_missing_column_is_refused(start_cluster, tmp_path, is_concurrent):
    cluster = start_cluster(*TWO_WORKER_OPTIONS, "--coordinators", 2)
    first_endpoint, second_endpoint = (get_process(cluster, f"coordinator-{index}")["address"] for index in (0, 1))
    first_path, second_path = tmp_path / "first.csv", tmp_path / "second.csv"
    first_path.write_text("id,weight\n1,2\n")
    second_path.write_text("id\n2\n")
    first_load = ("load", "shipments", first_path, "--create", "--endpoint", first_endpoint)
    second_load = ("load", "shipments", second_path, "--create", "--endpoint", second_endpoint)
    if is_concurrent:
        # The pause only makes the overlap of the two loads deterministic.
        restart_with_environment(cluster, "coordinator-1", SPLITPLAN_PAUSE_AT="commit.before_queue")
        pid = get_process(cluster, "coordinator-1")["pid"]
        load = start_command(cluster, *second_load)
        try:
            wait_until(lambda: get_process_state(pid) == "T")
            cluster.run_command(*first_load, timeout=60)
        finally:
            os.kill(pid, signal.SIGCONT)
    else:
        cluster.run_command(*first_load, timeout=60)
        load = start_command(cluster, *second_load)
    load.communicate(timeout=60)
    assert load.returncode in (1, os.EX_TEMPFAIL)
