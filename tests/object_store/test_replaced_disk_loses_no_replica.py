"""Replacing one object store disk loses nothing once `deploy up` and `cluster status` have succeeded on every host."""

import signal
import time

import pytest

from harness.cluster import wait_until
from harness.hosts import RevertibleDeployment
from harness.tables import load_batch, make_expected_batches, read_batches

# Garage synchronizes its tables 20 s after its start, and then every 10 minutes.
FIRST_SYNCHRONIZATION_SECONDS = 25


def check_replacement(directory, outage, delay_seconds=0):
    """`outage` is the state of the host with the only current disk while the other two hosts start."""
    with RevertibleDeployment(directory) as deployment:
        front, *stores = deployment.add_hosts(["catalog", "coordinator", "worker"], *[["object_store"]] * 3)
        reverted_store, intact_store, lagging_store = stores
        deployment.start_hosts(front, *stores)
        start_time = time.monotonic()
        deployment.save_disks(reverted_store)
        time.sleep(max(0, start_time + FIRST_SYNCHRONIZATION_SECONDS - time.monotonic()))
        deployment.stop_hosts(lagging_store)
        load_batch(deployment, 1)
        deployment.stop_hosts(reverted_store)
        deployment.revert_disks(reverted_store)

        if outage == "stopped":
            deployment.stop_hosts(intact_store)
        if outage == "paused":
            deployment.signal_host(intact_store, signal.SIGSTOP)
        deployment.start_hosts(reverted_store, lagging_store)
        if outage == "paused":
            deployment.signal_host(intact_store, signal.SIGCONT)
        deployment.start_hosts(*stores)
        time.sleep(delay_seconds)
        wait_until(lambda: [deployment.get_status_code(name) for name in stores] == [0, 0, 0], timeout_seconds=120)
        print("block counts before the replacement:", [len(deployment.list_blocks(name)) for name in stores])

        deployment.replace_disk(intact_store)
        print("status codes after the replacement:", [deployment.get_status_code(name) for name in stores])
        assert read_batches(deployment) == make_expected_batches(1)


@pytest.mark.parametrize(("outage", "delay_seconds"), [("stopped", 0), ("paused", 60)])
def test_rows_survive_replacement_after_restart_during_outage(tmp_path, outage, delay_seconds):
    check_replacement(tmp_path, outage, delay_seconds)


def test_rows_survive_replacement_without_outage_control(tmp_path):
    check_replacement(tmp_path, outage=None)
