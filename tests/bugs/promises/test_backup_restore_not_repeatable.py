"""`backup restore` can be repeated after a failure."""

import subprocess

from bugs.operator_support import SMALL_CLUSTER, append_rows, fetch_rows, get_config_path
from harness.cluster import BINARY_PATH


def crash_and_repeat_restore(start_cluster, fault_point):
    source, target = start_cluster(*SMALL_CLUSTER), start_cluster(*SMALL_CLUSTER)
    append_rows(source, "shipments", 0, 1000)
    location = ("--directory", source.directory / "backups")
    source.run_command("backup", "create", *location, "--config", get_config_path(source))
    arguments = ("backup", "restore", *location, "--config", get_config_path(target))
    environment = {**target.environment, "SPLITPLAN_CRASH_AT": fault_point}
    assert subprocess.run([BINARY_PATH, *arguments], env=environment, timeout=120).returncode == -9
    target.run_command(*arguments)
    assert fetch_rows(target, "SELECT count(*), sum(n)::BIGINT FROM wh.shipments") == [(1000, 499500)]


def test_restore_is_repeated_after_crash_before_head(start_cluster):
    crash_and_repeat_restore(start_cluster, "restore.before_head")


def test_restore_is_repeated_after_crash_before_record_control(start_cluster):
    crash_and_repeat_restore(start_cluster, "restore.before_record")
