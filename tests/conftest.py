import os
import shutil

import pytest

from harness.cluster import connect_plain_duckdb, run_cluster

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
LONGEST_MODULE_NAMES = (
    "test_wide_partitioned_load",
    "test_abandoned_upload_destroys_segment",
    "test_object_store_outage_timeout",
    "test_large_loads_repeat_outage_in_turn",
    "test_old_catalog_with_stale_replicas",
    "test_outage_behind_one_endpoint_is_corrupt_object",
    "test_replaced_disk_held_last_replica",
    "test_interrupted_catch_up_counts_as_complete",
    "test_removed_member_blocks_catalog",
    "test_worker_memory",
    "test_freight",
    "test_storage",
    "test_schedules",
    "test_execution",
    "test_backup_deleted_by_empty_cluster",
    "test_fenced_coordinator_answers_without_object_store",
    "test_short_query_waits_for_memory",
    "test_worker_deaths_fail_query",
)


@pytest.fixture(scope="module", autouse=True)
def delete_data_of_passed_module(request, tmp_path_factory):
    """pytest would keep the directories of module fixtures, several gigabytes, until the session ends."""
    base_directory = tmp_path_factory.getbasetemp()
    earlier_paths, earlier_failure_count = set(base_directory.iterdir()), request.session.testsfailed
    yield
    if request.session.testsfailed == earlier_failure_count:
        for path in set(base_directory.iterdir()) - earlier_paths:
            shutil.rmtree(path, ignore_errors=True)


@pytest.fixture(scope="module", autouse=True)
def isolate_user_environment(tmp_path_factory, delete_data_of_passed_module):
    os.environ["XDG_CACHE_HOME"] = str(tmp_path_factory.mktemp("cache"))
    os.environ["XDG_CONFIG_HOME"] = str(tmp_path_factory.mktemp("config"))
    for name in ("ENDPOINT", "TOKEN", "CA_FILE", "PROFILE"):
        os.environ.pop(f"SPLITPLAN_{name}", None)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster shared by the tests of one module. Use run_cluster directly for other options."""
    arguments = ("--workers", 3, "--worker-threads", 2)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        yield running_cluster


@pytest.fixture
def client(cluster):
    """Stock DuckDB with the cluster attached as `wh`."""
    with cluster.connect_client(threads=4, uses_result_cache=True) as connection:
        yield connection


@pytest.fixture
def plain_duckdb():
    with connect_plain_duckdb(threads=4) as connection:
        yield connection


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starts the longest modules first. Keeps a module's tests in one process, unless they share no fixture."""
    for module_name in reversed(LONGEST_MODULE_NAMES):
        items.sort(key=lambda item: item.path.stem != module_name)
    for item in items:
        if item.path.name not in ("test_cpp_modules.py", "test_fuzzer.py", "test_schedules.py"):
            store_name = item.callspec.params["store_name"] if "store_name" in item.fixturenames else ""
            item.add_marker(pytest.mark.xdist_group(item.path.stem + store_name))
