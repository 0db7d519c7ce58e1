"""Under keys_only, a private DOUBLE column that no remote column is compared with must not leave the client."""

import re
import struct

import duckdb
import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

pytestmark = pytest.mark.shares_cluster


PRIVATE_RATE = 0.7319284650192837
QUERIES = {
    "scalar_subquery": """
        SELECT route_id, (SELECT sum(s.weight_kg * p.rate) FROM wh.shipments s WHERE s.route_id = p.route_id)
        FROM plan p""",
    "exists": """
        SELECT count(*) FROM plan p
        WHERE EXISTS (FROM wh.shipments s WHERE s.route_id = p.route_id AND s.weight_kg * p.rate > 100)""",
    "lateral": """
        FROM plan p, LATERAL (SELECT sum(s.weight_kg * p.rate) FROM wh.shipments s WHERE s.route_id = p.route_id)""",
    "join_of_two_local_columns": """
        SELECT count(*) FROM plan p JOIN wh.shipments s USING (route_id)
        LEFT JOIN plan q ON q.rate = p.rate AND q.route_id = s.shipment_id""",
}


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table(
        "shipments", "SELECT i AS shipment_id, i % 10 AS route_id, i / 7 AS weight_kg FROM range(10000) t(i)"
    )
    return RecordingProxy(small_cluster.state["endpoint"])


def check_rate_stays_local(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint)
    connection.execute("CREATE TABLE plan AS SELECT 3::BIGINT AS route_id, ?::DOUBLE AS rate", [PRIVATE_RATE])
    connection.execute("SET splitplan_upload_policy = 'keys_only'")
    proxy.reset_counters()
    try:
        connection.execute(sql).fetchall()
    except duckdb.Error as error:
        assert "UPLOAD_POLICY_VIOLATION" in str(error)  # noqa: PT017 (success is correct too)
    # A batch stores each byte of a number in its own stream, after a mode byte.
    rate_pattern = b".?".join(re.escape(bytes([byte])) for byte in struct.pack("<d", PRIVATE_RATE))
    is_rate_sent = re.search(rate_pattern, proxy.uploaded_bytes, re.DOTALL) is not None
    assert not is_rate_sent


@pytest.mark.parametrize("query_name", QUERIES)
def test_keys_only_keeps_rate_local(small_cluster, proxy, query_name):
    check_rate_stays_local(small_cluster, proxy, QUERIES[query_name])


def test_equivalent_join_control(small_cluster, proxy):
    sql = "SELECT route_id, sum(s.weight_kg * p.rate) FROM plan p JOIN wh.shipments s USING (route_id) GROUP BY ALL"
    check_rate_stays_local(small_cluster, proxy, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT rate FROM plan JOIN wh.shipments USING (route_id) EXCEPT SELECT rate FROM plan",
        """SELECT count(*) FROM (SELECT route_id, [rate] AS rates FROM plan) p
           WHERE EXISTS (FROM wh.shipments s WHERE s.route_id = p.route_id AND s.weight_kg > p.rates[1])""",
    ],
    ids=["except", "correlated_list"],
)
def test_other_comparisons_keep_rate_local(small_cluster, proxy, sql):
    check_rate_stays_local(small_cluster, proxy, sql)


def test_correlated_double_key_is_allowed(small_cluster, proxy):
    connection = connect_endpoint(small_cluster, proxy.endpoint)
    connection.execute("CREATE TABLE plan AS SELECT 2::DOUBLE AS weight_kg; SET splitplan_upload_policy = 'keys_only'")
    sql = "SELECT (SELECT max(shipment_id) FROM wh.shipments s WHERE s.weight_kg = p.weight_kg) FROM plan p"
    assert connection.execute(sql).fetchall() == [(14,)]
