"""`deploy up` must not report a host as ready if the processes that it started have exited (O4, O5)."""

import shutil

import pytest

from harness.hosts import Deployment


def run_scenario(tmp_path, stops_host_first):
    """Replaces a worker's data directory. Returns the exit statuses of `deploy up` and `cluster status`."""
    with Deployment(tmp_path) as deployment:
        names = deployment.add_hosts(["catalog", "object_store", "coordinator"], ["worker"])
        deployment.start_hosts(*names)
        worker_name, old_directory = names[1], tmp_path / "old_disk"
        if stops_host_first:
            deployment.stop_host(worker_name)
        shutil.move(tmp_path / worker_name, old_directory)
        try:
            up_status = deployment.start_host(worker_name, "--timeout", 20, check=False).returncode
            # The new worker can still be starting when `deploy up` returns. It exits once it fails to bind its port.
            statuses = [deployment.get_status_code(worker_name) for _ in range(20)]
            return up_status, max(statuses)
        finally:
            deployment.run_command("cluster", "down", "--data-dir", old_directory, check=False)


# The new worker's exit races with the first probe.
@pytest.mark.xfail(reason="deploy_up_accepts_untracked_processes", raises=AssertionError)
def test_deploy_up_succeeds_only_if_its_processes_run(tmp_path):
    up_status, cluster_status = run_scenario(tmp_path, stops_host_first=False)
    assert up_status != 0 or cluster_status == 0


def test_control_host_is_stopped_first(tmp_path):
    assert run_scenario(tmp_path, stops_host_first=True) == (0, 0)
