"""An infallible expression over one local input must be computed before the upload, so that its operand stays local."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

pytestmark = pytest.mark.shares_cluster


PRIVATE_MEMO = "Kq7-private-Zx41-Wv93"
JOIN_SQL = "FROM plan p JOIN wh.shipments s USING (route_id)"
QUERIES = {
    "window_partition": f"SELECT row_number() OVER (PARTITION BY left(memo, 1) ORDER BY weight_kg) {JOIN_SQL}",
    "window_order": f"SELECT rank() OVER (ORDER BY length(memo), weight_kg) {JOIN_SQL}",
    "window_count": f"SELECT count(memo) OVER (PARTITION BY weight_kg) {JOIN_SQL}",
    "inequality_join": "SELECT count(*) FROM plan p JOIN wh.shipments s ON s.weight_kg > length(p.memo)",
    "or_join": "SELECT count(*) FROM plan p JOIN wh.shipments s ON s.route_id = p.route_id OR left(p.memo, 1) = 'K'",
    "correlated_subquery": """
        SELECT (SELECT count(*) FROM wh.shipments s WHERE s.route_id = p.route_id AND left(p.memo, 1) = 'K')
        FROM plan p""",
    "above_distinct": f"SELECT left(memo, 1) FROM (SELECT DISTINCT memo, weight_kg {JOIN_SQL})",
    "shared_cte": f"""
        WITH joined AS (SELECT memo, weight_kg {JOIN_SQL})
        SELECT left(memo, 1) FROM joined WHERE weight_kg = (SELECT max(weight_kg) FROM joined)""",
}


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table("shipments", "SELECT i % 10 AS route_id, i AS weight_kg FROM range(10000) t(i)")
    return RecordingProxy(small_cluster.state["endpoint"])


def check_memo_stays_local(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint)
    connection.execute("CREATE TABLE plan AS SELECT 3::BIGINT AS route_id, ? AS memo", [PRIVATE_MEMO])
    proxy.reset_counters()
    connection.execute(sql).fetchall()
    is_memo_sent = PRIVATE_MEMO.encode() in proxy.uploaded_bytes
    assert not is_memo_sent


@pytest.mark.parametrize("query_name", QUERIES)
def test_operand_stays_local(small_cluster, proxy, query_name):
    check_memo_stays_local(small_cluster, proxy, QUERIES[query_name])


def test_group_key_control(small_cluster, proxy):
    check_memo_stays_local(small_cluster, proxy, f"SELECT left(memo, 1), sum(weight_kg) {JOIN_SQL} GROUP BY ALL")
