"""`cluster status` exits with 75 while a process of the host is not running."""

from harness.hosts import Deployment


def get_worker_status(tmp_path, is_store_started):
    with Deployment(tmp_path) as deployment:
        store, worker = deployment.add_hosts(["catalog", "object_store", "coordinator"], ["worker"])
        if is_store_started:
            deployment.start_host(store)
        result = deployment.start_host(worker, "--timeout", 10, check=False)
        return result.returncode, deployment.get_status_code(worker)


def test_status_reports_worker_that_was_never_started(tmp_path):
    assert get_worker_status(tmp_path, is_store_started=False) == (75, 75)


def test_status_reports_running_worker_control(tmp_path):
    assert get_worker_status(tmp_path, is_store_started=True) == (0, 0)
