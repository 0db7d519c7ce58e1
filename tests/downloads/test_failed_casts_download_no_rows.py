"""A selective cast predicate beside a Python UDF must not download the rows on which the cast fails."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import check_raw_download_is_refused, connect_endpoint

ROW_COUNT = 200_000
# Twice the 200 rows that satisfy the cast predicate, at 64 bytes each, plus the fixed allowance.
DOWNLOAD_BOUND = 2 * 200 * 64 + 64 * 1024
QUERY = "SELECT count(*) FROM wh.shipments WHERE is_numeric(code) AND {} = 8"


@pytest.fixture(scope="module")
def warehouse(three_worker_cluster):
    three_worker_cluster.create_table(
        "shipments",
        f"SELECT i AS id, if(i % 1000 = 0, '8', 'x' || md5(i::VARCHAR)) AS code FROM range({ROW_COUNT}) source(i)",
    )
    return three_worker_cluster


def connect_through_proxy(cluster):
    proxy = RecordingProxy(cluster.state["endpoint"])
    connection = connect_endpoint(cluster, proxy.endpoint)
    connection.create_function("is_numeric", lambda code: code.isdigit(), ["VARCHAR"], "BOOLEAN")
    proxy.reset_counters()
    return connection, proxy


def test_cast_does_not_download_failing_rows(warehouse):
    assert check_raw_download_is_refused(*connect_through_proxy(warehouse), QUERY.format("code::INTEGER")) == [(200,)]


def test_try_cast_control(warehouse):
    connection, proxy = connect_through_proxy(warehouse)
    assert connection.execute(QUERY.format("TRY_CAST(code AS INTEGER)")).fetchall() == [(200,)]
    assert proxy.bytes_downloaded <= DOWNLOAD_BOUND
