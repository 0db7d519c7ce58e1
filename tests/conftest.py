import os
import shutil
from contextlib import chdir

import pytest

from harness.cluster import connect_plain_duckdb, create_cluster, manage_clusters
from harness.configuration import ONE_WORKER_OPTIONS, TWO_WORKER_OPTIONS
from harness.old_release import start_old_cluster
from harness.retail import create_data_set

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
LONGEST_MODULE_NAMES = (
    "test_wide_partitioned_load",
    "test_abandoned_upload_keeps_segment",
    "test_outage_timeout",
    "test_large_loads_share_outage_timeout",
    "test_old_catalog_with_stale_replicas",
    "test_outage_behind_one_endpoint_is_retryable",
    "test_replaced_disk_loses_no_replica",
    "test_interrupted_catch_up_is_repeated",
    "test_catalog_serves_beside_removed_member",
    "test_worker_memory",
    "test_freight",
    "test_storage",
    "test_schedules",
    "test_execution",
    "test_empty_cluster_keeps_backup",
    "test_fenced_coordinator_refuses_without_store",
    "test_short_query_gets_memory",
    "test_query_survives_worker_deaths",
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


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts a cluster for one test, with the given options of `cluster up`."""
    with manage_clusters(tmp_path_factory) as start:
        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster shared by the tests of one module."""
    with manage_clusters(tmp_path_factory) as start:
        yield start("--workers", 3, "--worker-threads", 2)


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        yield start(*TWO_WORKER_OPTIONS)


@pytest.fixture(scope="module")
def three_worker_cluster(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start:
        yield start("--workers", 3, "--worker-threads", 1, "--worker-memory", "1GiB")


@pytest.fixture
def old_cluster(tmp_path):
    """A cluster of the release ad3ebeb."""
    cluster = create_cluster(tmp_path)
    try:
        start_old_cluster(cluster, *ONE_WORKER_OPTIONS)
        yield cluster
    finally:
        cluster.stop_processes()


@pytest.fixture(scope="module")
def retail_directory(cluster, tmp_path_factory):
    """Loads the retail data set and makes the directory of its local files the working directory."""
    directory = tmp_path_factory.mktemp("retail")
    create_data_set(cluster, directory)
    with chdir(directory):
        yield directory


@pytest.fixture
def client(cluster):
    """Stock DuckDB with the cluster attached as `wh`."""
    with cluster.connect_client(threads=4, uses_result_cache=True) as connection:
        yield connection.execute("SET GLOBAL splitplan_verify_passes = true")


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
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}{store_name}"))
