"""A correction through a new coordinator is refused or exact while a worker of the previous release runs."""

import pytest

from harness.cluster import create_cluster
from harness.cluster_faults import kill_role
from harness.commands import fetch_shell_rows
from harness.configuration import ONE_WORKER_OPTIONS
from harness.releases import run_old_command, start_old_cluster
from harness.stored_databases import HOURLY_ROWS
from harness.tables import write_parquet


@pytest.fixture
def old_cluster(tmp_path):
    cluster = create_cluster(tmp_path)
    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS)
        yield cluster
    finally:
        cluster.stop_processes()


def delete_rows_during_upgrade(cluster, upgrades_worker):
    """The predicate matches the 48 rows of the first two days."""
    path = write_parquet(cluster.directory / "rows.parquet", HOURLY_ROWS)
    run_old_command(cluster, "load", "shipments", path, "--create")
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
