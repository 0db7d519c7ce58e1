"""A repeated load whose batch id has expired must get BATCH_ID_REUSED, also after `add-column` (D3, D5)."""

from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import append_rows


def repeat_expired_load(cluster, adds_column):
    """Returns the standard error of the repetition."""
    append_rows(cluster, "numbers", 0, 3, "--batch-id", "first")
    append_rows(cluster, "numbers", 3, 6)
    if adds_column:
        cluster.run_command("table", "add-column", "numbers", "note", "VARCHAR")
    cluster.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
    path = cluster.directory / "numbers_0.csv"
    return cluster.run_command("load", "numbers", path, "--create", "--batch-id", "first", check=False).stderr


def test_expired_batch_after_add_column(start_cluster):
    assert "BATCH_ID_REUSED" in repeat_expired_load(start_cluster(*ONE_WORKER_OPTIONS), adds_column=True)


def test_control_unchanged_schema(start_cluster):
    assert "BATCH_ID_REUSED" in repeat_expired_load(start_cluster(*ONE_WORKER_OPTIONS), adds_column=False)
