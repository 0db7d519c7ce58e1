"""An aggregate over two attached warehouses must not download the raw rows of one of them."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

QUERIES = {
    "union_all": "SELECT max(note) FROM (SELECT note FROM wh.routes UNION ALL SELECT note FROM {other}.shipments)",
    "not_in": "SELECT count(*) FROM wh.routes WHERE note NOT IN (SELECT note FROM {other}.shipments)",
}


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table("routes", "SELECT md5(i::VARCHAR) AS note FROM range(10) t(i)")
    small_cluster.create_table("shipments", "SELECT md5(i::VARCHAR) AS note FROM range(200000) t(i)")
    return RecordingProxy(small_cluster.state["endpoint"])


def check_download_bound(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint)
    # One cluster stands for both warehouses.
    connection.execute(f"ATTACH 'splitplan:{proxy.endpoint}' AS archive (TOKEN '{cluster.state['token']}')")
    proxy.reset_counters()
    assert len(connection.execute(sql).fetchall()) == 1
    assert proxy.bytes_downloaded <= 2 * 64 + (64 << 10)


@pytest.mark.parametrize("query_name", QUERIES)
def test_two_warehouses(small_cluster, proxy, query_name):
    check_download_bound(small_cluster, proxy, QUERIES[query_name].format(other="archive"))


@pytest.mark.parametrize("query_name", QUERIES)
def test_one_warehouse_control(small_cluster, proxy, query_name):
    check_download_bound(small_cluster, proxy, QUERIES[query_name].format(other="wh"))


def test_correlated_subquery_across_warehouses(small_cluster, proxy):
    sql = "SELECT max((SELECT count(*) FROM archive.shipments s WHERE s.note > r.note)) FROM wh.routes r"
    check_download_bound(small_cluster, proxy, sql)
