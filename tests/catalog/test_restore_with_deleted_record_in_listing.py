"""`catalog restore` succeeds although an object store host missed the expiry of commit records (O12, F10)."""

import shutil
import signal
import urllib.request

import pytest

from harness.cluster import wait_until
from harness.hosts import RevertibleDeployment

LOAD_COUNT = 10


def is_disconnected_from_peer(host_name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return "cluster_connected_nodes 2" in opener.open(f"http://{host_name}:7443/metrics", timeout=30).read().decode()


@pytest.mark.parametrize("is_paused", [True, pytest.param(False, id="control")])
def test_restore_after_store_host_missed_collection(tmp_path, is_paused):
    path = tmp_path / "batch.csv"
    path.write_text("id\n1\n")
    with RevertibleDeployment(tmp_path) as deployment:
        deployment.cluster_file["settings"]["maintenance"] = {"is_disabled": True}
        *stores, catalog, compute = deployment.add_hosts(
            *[["object_store"]] * 3, ["catalog"], ["coordinator", "worker"]
        )
        deployment.start_hosts(*stores, catalog, compute)
        for _ in range(LOAD_COUNT):
            deployment.run_command("load", "numbers", path, "--create")
        if is_paused:
            deployment.signal_host(stores[2], signal.SIGSTOP)
            wait_until(lambda: all(map(is_disconnected_from_peer, stores[:2])), 180)
        deployment.run_command("gc", "--retention", 0, "--batch-id-retention", 0)
        deployment.signal_host(stores[2], signal.SIGCONT)
        wait_until(lambda: not any(map(is_disconnected_from_peer, stores)), 180)

        deployment.stop_hosts(catalog)
        shutil.rmtree(tmp_path / catalog)
        deployment.start_host(catalog)
        arguments = ("catalog", "restore", "--config", deployment.get_config_path(compute))
        result = deployment.run_command(*arguments, check=False)
        deployment.stop_hosts(compute)
        assert result.returncode == 0, result.stderr
