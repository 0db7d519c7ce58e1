import pytest

from gateway.freight import ROUTE_PLAN_SQL, SHIPMENTS_SQL
from harness.cluster import connect_plain_duckdb
from harness.gateway import import_client, run_gateway


@pytest.fixture(scope="module")
def psycopg():
    return import_client("psycopg")


@pytest.fixture(scope="module")
def files_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("files")
    connect_plain_duckdb().execute(f"COPY ({ROUTE_PLAN_SQL}) TO '{directory}/route_plan.csv'")
    return directory


@pytest.fixture(scope="module")
def warehouse(small_cluster):
    small_cluster.load_query("shipments", SHIPMENTS_SQL, "--create", "--cluster-by", "route_id")
    return small_cluster


@pytest.fixture(scope="module")
def gateway(warehouse, files_directory):
    with run_gateway(warehouse, "--files", files_directory) as running_gateway:
        yield running_gateway


@pytest.fixture
def connection(gateway):
    with gateway.connect() as open_connection:
        yield open_connection
