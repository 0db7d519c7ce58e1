"""A writer can neither block nor detect the batch ids of a table on which it has no grant."""

import pytest

from harness.commands import create_token, run_as_user


@pytest.fixture
def load_batch(start_cluster):
    """Returns a function that appends to a table with a token for only that table."""
    cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "1GiB")
    paths = {name: cluster.create_table(name, "SELECT 1 AS id") for name in ("sandbox", "payroll")}
    tokens = {name: create_token(cluster, f"{name}_writer", "writer", name) for name in paths}
    return lambda name, batch_id: run_as_user(cluster, tokens[name], "load", name, paths[name], "--batch-id", batch_id)


def test_writer_cannot_block_batch_of_ungranted_table(load_batch):
    load_batch("sandbox", "2026-03-01")
    result = load_batch("payroll", "2026-03-01")
    assert result.returncode == 0, result.stderr


def test_writer_cannot_detect_batch_of_ungranted_table(load_batch):
    assert load_batch("payroll", "layoffs-2026-03").returncode == 0
    assert "was committed as snapshot_id=" not in load_batch("sandbox", "layoffs-2026-03").stderr


def test_distinct_batch_ids_control(load_batch):
    assert load_batch("sandbox", "2026-03-01").returncode == 0
    assert load_batch("payroll", "2026-03-02").returncode == 0
