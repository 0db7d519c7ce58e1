import os

import pytest

from harness.cluster import connect_plain_duckdb, run_cluster

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@pytest.fixture(scope="session", autouse=True)
def isolate_user_environment(tmp_path_factory):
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
    with cluster.connect_client(threads=4) as connection:
        yield connection


@pytest.fixture
def plain_duckdb():
    with connect_plain_duckdb(threads=4) as connection:
        yield connection


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keeps each file's tests in one process, unless they share no fixture and are long."""
    for item in items:
        if item.path.name not in ("test_cpp_modules.py", "test_fuzzer.py", "test_schedules.py"):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
