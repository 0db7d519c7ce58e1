"""A correction through a new coordinator is refused or exact while a worker of the previous release runs."""

from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.old_release import run_old_command, write_rows


def delete_rows_during_upgrade(cluster, upgrades_worker):
    """The predicate matches the 48 rows of the first two days."""
    run_old_command(cluster, "load", "shipments", write_rows(cluster.directory), "--create")
    for role in ("coordinator", "worker") if upgrades_worker else ("coordinator",):
        kill_role(cluster, role)
    cluster.start_processes()
    predicate = "date_trunc('day', shipped_at) <= DATE '2026-03-02'"
    result = cluster.run_command("load", "shipments", "--replace-where", predicate, check=False)
    assert result.returncode == 0 or "VERSION_MISMATCH" in result.stderr
    cluster.stop_processes()
    cluster.start_processes()
    assert fetch_shell_rows(cluster, "SELECT count(*) FROM wh.shipments") == [(72 if result.returncode else 24,)]


def test_correction_with_old_worker_is_refused_or_exact(old_cluster):
    delete_rows_during_upgrade(old_cluster, upgrades_worker=False)


def test_correction_with_new_worker_is_exact_control(old_cluster):
    delete_rows_during_upgrade(old_cluster, upgrades_worker=True)
