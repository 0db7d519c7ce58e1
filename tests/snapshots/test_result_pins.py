"""The pin of an autocommit query whose result has several chunks."""

import json

import duckdb
import pytest

from harness.cluster import connect_warehouse, get_last_query, run_cluster, wait_until
from harness.proxy import CountingProxy

ROW_COUNT = 2_000_000
LARGE_RESULT_QUERY = "SELECT n, sha256(n::VARCHAR) FROM wh.numbers ORDER BY n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """No lease expires during a test, so a pin that ends was released."""
    arguments = ("--workers", 1, "--worker-threads", 2, "--lease-ttl", 600)
    with run_cluster(tmp_path_factory.mktemp("pins"), *arguments) as running_cluster:
        running_cluster.load_query("numbers", f"SELECT range AS n FROM range({ROW_COUNT})", "--create")
        yield running_cluster


def count_user_pins(cluster):
    return sum(pin["holder"].startswith("user:") for pin in json.loads(cluster.run_command("pins").stdout))


def test_result_resumes_after_collection_while_its_call_is_broken(cluster):
    with (
        CountingProxy(cluster.endpoint) as proxy,
        connect_warehouse(proxy.endpoint, cluster.token, threads=1) as client,
    ):
        rows = client.execute(LARGE_RESULT_QUERY).fetchmany(10)
        proxy.drop_connections()
        cluster.wait_until_idle()
        cluster.load_query("numbers", "SELECT 0::BIGINT AS n", "--replace-where", "n = 0")
        cluster.run_command("gc", "--retention", 0)
        rows += client.fetchall()
        wait_until(lambda: count_user_pins(cluster) == 0)
        assert get_last_query(client)["retry_count"] >= 1
    assert [row[0] for row in rows] == list(range(ROW_COUNT))


def test_abandoned_result_releases_its_pin(cluster):
    with cluster.connect_client(threads=1) as client:
        client.execute(LARGE_RESULT_QUERY).fetchmany(10)
        assert count_user_pins(cluster) == 1
        client.execute("SELECT 1").fetchall()
        wait_until(lambda: count_user_pins(cluster) == 0)


def test_cancellation_releases_pin_of_client_that_stopped_reading(cluster):
    cluster.wait_until_idle()
    with cluster.connect_client(threads=1) as client, cluster.connect_client() as administrator:
        client.execute(LARGE_RESULT_QUERY).fetchmany(10)
        [(query_id,)] = administrator.execute("SELECT query_id FROM splitplan_queries()").fetchall()
        administrator.execute("FROM splitplan_cancel(?)", [query_id]).fetchall()
        wait_until(lambda: count_user_pins(cluster) == 0)
        with pytest.raises(duckdb.Error, match="CANCELLED"):
            client.fetchall()
