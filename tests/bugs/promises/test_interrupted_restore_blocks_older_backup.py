"""After an interrupted restore, the same cluster accepts an older backup and the batches that followed it."""

import signal

from bugs.operator_support import SMALL_CLUSTER, append_rows, fetch_rows, get_config_path


def test_older_backup_follows_interrupted_restore(start_cluster):
    source, target = start_cluster(*SMALL_CLUSTER), start_cluster(*SMALL_CLUSTER)

    def make_arguments(cluster, action, name):
        return ("backup", action, "--directory", source.directory / name, "--config", get_config_path(cluster))

    append_rows(source, "numbers", 0, 10, "--batch-id", "first")
    source.run_command(*make_arguments(source, "create", "older"))
    append_rows(source, "numbers", 10, 20, "--batch-id", "second")
    append_rows(source, "numbers", 20, 30, "--batch-id", "third")
    source.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
    source.run_command(*make_arguments(source, "create", "newer"))

    target.environment["SPLITPLAN_CRASH_AT"] = "backup.before_restored_head"
    assert target.run_command(*make_arguments(target, "restore", "newer"), check=False).returncode == -signal.SIGKILL
    del target.environment["SPLITPLAN_CRASH_AT"]

    target.run_command(*make_arguments(target, "restore", "older"))
    append_rows(target, "numbers", 10, 20, "--batch-id", "second")
    assert fetch_rows(target, "SELECT count(*), max(n) FROM wh.numbers") == [(20, 19)]
