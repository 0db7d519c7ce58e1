"""`backup restore` can be repeated after a failure."""

import subprocess

from harness.cluster import BINARY_PATH
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS, get_config_path
from harness.tables import append_rows


def crash_and_repeat_restore(start_cluster, fault_point):
    source, target = start_cluster(*ONE_WORKER_OPTIONS), start_cluster(*ONE_WORKER_OPTIONS)
    append_rows(source, "shipments", 0, 1000)
    location = ("--directory", source.directory / "backups")
    source.run_command("backup", "create", *location, "--config", get_config_path(source))
    arguments = ("backup", "restore", *location, "--config", get_config_path(target))
    environment = {**target.environment, "SPLITPLAN_CRASH_AT": fault_point}
    assert subprocess.run([BINARY_PATH, *arguments], env=environment, timeout=120).returncode == -9
    target.run_command(*arguments)
    assert fetch_shell_rows(target, "SELECT count(*), sum(n)::BIGINT FROM wh.shipments") == [(1000, 499500)]


def test_restore_is_repeated_after_crash_before_head(start_cluster):
    crash_and_repeat_restore(start_cluster, "restore.before_head")


def test_restore_is_repeated_after_crash_before_record_control(start_cluster):
    crash_and_repeat_restore(start_cluster, "restore.before_record")
