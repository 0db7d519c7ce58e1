"""A load that is repeated with its batch id adds nothing, or is refused."""

import subprocess
import time

from harness.cluster import BINARY_PATH
from harness.configuration import ONE_WORKER_OPTIONS
from harness.tables import load_batch, make_expected_batches, read_batches


def check_repeated_load(cluster, *collection_options):
    for batch_number in (1, 2):
        load_batch(cluster, batch_number, "--batch-id", f"batch-{batch_number}")
    time.sleep(2)
    cluster.run_command("gc", "--retention", 1, *collection_options)
    load_batch(cluster, 1, "--batch-id", "batch-1", check=False)
    assert read_batches(cluster) == make_expected_batches(1, 2)


def test_load_after_batch_id_expiry_adds_nothing(start_cluster):
    check_repeated_load(start_cluster(*ONE_WORKER_OPTIONS), "--batch-id-retention", 1)


def test_load_without_batch_id_expiry_control(start_cluster):
    check_repeated_load(start_cluster(*ONE_WORKER_OPTIONS))


def test_help_says_that_expired_batch_is_refused():
    output = subprocess.run([BINARY_PATH, "gc", "--help"], capture_output=True, text=True, check=True).stdout
    assert "has expired is refused" in " ".join(output.split())
