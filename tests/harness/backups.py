"""Creates backups, and clusters into which to restore them."""

from harness.configuration import ONE_WORKER_OPTIONS, get_config_path, write_settings
from harness.tables import append_rows


def create_backup(start_cluster, directory, commit_count):
    """The backup has one table, with the name of `directory` and 10 rows for each commit."""
    source = start_cluster(*ONE_WORKER_OPTIONS)
    for index in range(commit_count):
        append_rows(source, directory.name, 10 * index, 10 * index + 10)
    source.run_command(*make_backup_arguments(source, "create", directory))
    source.stop_processes()


def make_backup_arguments(cluster, action, directory):
    return "backup", action, "--directory", directory, "--config", get_config_path(cluster)


def start_target(start_cluster, directory):
    return start_cluster(
        *ONE_WORKER_OPTIONS, "--settings", write_settings(directory, maintenance={"is_disabled": True})
    )
