"""Short fault schedules. docs/guarantees.md has the commands for long ones."""

import json
import os
import subprocess
import sys

from harness.cluster import REPOSITORY_ROOT


def run_module(module_name, *arguments):
    """Returns the checker's summary. The module exits with status 1 if the history violates a promise."""
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY_ROOT / "tests")}
    command = [sys.executable, "-m", module_name, *map(str, arguments)]
    return json.loads(subprocess.check_output(command, env=environment, timeout=900).splitlines()[-1])


def test_mixed_faults_violate_no_promise(tmp_path):
    summary = run_module("fault.runner", tmp_path, "--fault-count", 20)
    assert sum(summary["faults"].values()) + summary["untriggered_fault_count"] == 20
    assert summary["deleted_object_count"] > 0
    assert summary["view_read_count"] > 0
    assert summary["compacted_table_count"] == 4


def test_sql_writes_violate_no_promise_if_a_coordinator_crashes_in_a_commit(tmp_path):
    arguments = ("--filter", "crash_at_point coordinator commit", "--fault-count", 4, "--sql-writer-count", 2)
    assert run_module("fault.runner", tmp_path, *arguments)["faults"] == {"crash_at_point": 4}


def test_corrections_and_backups_survive_catalog_and_object_store_faults(tmp_path):
    arguments = ("--roles", "catalog", "object_store", "--duration", 10, "--restore-count", 1)
    outcomes = run_module("fault.corrections", tmp_path, *arguments)["outcomes"]
    faults = {f"{action} {role}" for action in ("kill", "pause") for role in ("catalog", "object_store")}
    assert outcomes.keys() >= {*faults, "merge", "backup", "restore"}


def test_losing_one_worker_causes_no_error(tmp_path):
    arguments = ("--filter", "(_host|fill_disk) worker", "--fault-count", 7, "--max-round-size", 1)
    summary = run_module("fault.runner", tmp_path, *arguments)
    assert summary["read"]["errors"] == summary["poll"]["errors"] == summary["write"]["errors"] == {}


def test_outage_beyond_the_default_lease_and_retry_limits_violates_no_promise(tmp_path):
    # With this seed, both faults are in one round.
    arguments = ("--filter", "kill_role (catalog|object_store)", "--fault-count", 2, "--max-round-size", 2, "--seed", 0)
    summary = run_module("fault.runner", tmp_path, *arguments, "--default-settings", "--fault-seconds", 70)
    assert summary["faults"] == {"kill_role": 2}
    assert summary["write"]["errors"]
    assert summary["compacted_table_count"] == 4
