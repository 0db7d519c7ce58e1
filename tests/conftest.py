import os
import shutil
from contextlib import chdir, contextmanager

import pytest

from harness.cluster import connect_plain_duckdb, manage_clusters
from harness.cluster_pool import ClusterPool
from harness.configuration import TWO_WORKER_OPTIONS
from harness.retail import create_data_set

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
pytest_plugins = ["harness.scheduling"]


@contextmanager
def delete_data_unless_failed(request, tmp_path_factory, pattern):
    """pytest would keep the directories of `mktemp` until the session ends, with over 250 MB for each cluster."""
    base_directory = tmp_path_factory.getbasetemp()
    earlier_paths, earlier_failure_count = set(base_directory.glob(pattern)), request.session.testsfailed
    yield
    if request.session.testsfailed == earlier_failure_count:
        for path in set(base_directory.glob(pattern)) - earlier_paths:
            shutil.rmtree(path, ignore_errors=True)


@pytest.fixture(scope="module", autouse=True)
def delete_data_of_passed_module(request, tmp_path_factory):
    with delete_data_unless_failed(request, tmp_path_factory, "*"):
        yield


@pytest.fixture(scope="module", autouse=True)
def isolate_user_environment(tmp_path_factory, delete_data_of_passed_module):
    os.environ["XDG_CACHE_HOME"] = str(tmp_path_factory.mktemp("cache"))
    os.environ["XDG_CONFIG_HOME"] = str(tmp_path_factory.mktemp("config"))
    for name in ("ENDPOINT", "TOKEN", "CA_FILE", "PROFILE"):
        os.environ.pop(f"SPLITPLAN_{name}", None)


@pytest.fixture
def start_cluster(request, tmp_path_factory):
    """Starts a cluster for one test, with the given options of `cluster up`."""
    with delete_data_unless_failed(request, tmp_path_factory, "warehouse*"), manage_clusters(tmp_path_factory) as start:
        yield start


@pytest.fixture(scope="session", autouse=True)
def cluster_pool(tmp_path_factory):
    """Is autouse so that its directory precedes every module, whose new directories are deleted."""
    pool = ClusterPool(tmp_path_factory.mktemp("pool"))
    yield pool
    pool.stop_clusters()


def provide_module_cluster(request, *options):
    """Yields a new cluster, or one from the pool if the module has the mark shares_cluster."""
    tmp_path_factory = request.getfixturevalue("tmp_path_factory")
    if request.node.get_closest_marker("shares_cluster"):
        pool = request.getfixturevalue("cluster_pool")
        with pool.borrow_cluster(options, tmp_path_factory.mktemp("inputs"), request.session) as borrowed_cluster:
            yield borrowed_cluster
    else:
        with manage_clusters(tmp_path_factory) as start:
            yield start(*options)


@pytest.fixture(scope="module")
def cluster(request):
    yield from provide_module_cluster(request, "--workers", 3, "--worker-threads", 2)


@pytest.fixture(scope="module")
def small_cluster(request):
    yield from provide_module_cluster(request, *TWO_WORKER_OPTIONS)


@pytest.fixture(scope="module")
def three_worker_cluster(request):
    yield from provide_module_cluster(request, "--workers", 3, "--worker-threads", 1, "--worker-memory", "1GiB")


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
