"""`cluster status` exits with 75 if an object store peer is down while it runs (O6, docs/deployment.md)."""

import signal
import time

import pytest

from harness.hosts import RevertibleDeployment


@pytest.fixture
def deployment(tmp_path):
    with RevertibleDeployment(tmp_path) as deployment:
        deployment.start_hosts(*deployment.add_hosts(*[["object_store"]] * 3, ["catalog", "coordinator", "worker"]))
        yield deployment


def stop_peer(deployment, name):
    deployment.stop_host(name)


def pause_peer(deployment, name):
    deployment.signal_host(name, signal.SIGSTOP)


def check_status_without_peer(deployment, inject_fault, delay_seconds):
    name, _, peer_name, _ = (host["name"] for host in deployment.cluster_file["hosts"])
    assert deployment.get_status_code(name) == 0
    inject_fault(deployment, peer_name)
    time.sleep(delay_seconds)
    start_time = time.monotonic()
    status_code = deployment.get_status_code(name)
    assert status_code == 75, f"status_code={status_code} after {time.monotonic() - start_time:.1f} s"


@pytest.mark.parametrize("inject_fault", [stop_peer, pause_peer])
def test_peer_fails_just_before_status(deployment, inject_fault):
    check_status_without_peer(deployment, inject_fault, delay_seconds=0)


def test_peer_is_already_disconnected_control(deployment):
    check_status_without_peer(deployment, stop_peer, delay_seconds=15)


@pytest.mark.parametrize("inject_fault", [stop_peer, pause_peer])
def test_one_of_four_hosts_fails_just_before_status(tmp_path, inject_fault):
    with RevertibleDeployment(tmp_path) as deployment:
        roles = [*[["object_store"]] * 3, ["object_store", "catalog", "coordinator", "worker"]]
        deployment.start_hosts(*deployment.add_hosts(*roles))
        check_status_without_peer(deployment, inject_fault, delay_seconds=0)
