"""The local branch of a UNION ALL in an ENUM definition stays on the client."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

pytestmark = pytest.mark.shares_cluster


PRIVATE_LABEL = "private-label-7f3a9c"
SETUP_SQL = f"""
    CREATE TYPE tier AS ENUM ('gold', 'silver');
    CREATE TABLE names AS SELECT i AS id, '{PRIVATE_LABEL}' AS name, 'gold'::tier AS tier FROM range(1) t(i)"""
LABELS_SQL = "SELECT name FROM names UNION ALL SELECT DISTINCT mode FROM wh.shipments"


@pytest.fixture(scope="module")
def proxy(cluster):
    cluster.create_table("shipments", "SELECT i AS id, 'mode ' || hash(i) % 200 AS mode FROM range(600000) t(i)")
    return RecordingProxy(cluster.state["endpoint"])


def check_label_is_private(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint).execute(SETUP_SQL)
    proxy.reset_counters()
    connection.execute(sql).fetchall()
    is_label_sent = PRIVATE_LABEL.encode() in proxy.uploaded_bytes
    assert not is_label_sent


def test_local_label_is_not_sent(cluster, proxy):
    check_label_is_private(cluster, proxy, f"CREATE TYPE label AS ENUM ({LABELS_SQL})")


def test_select_control(cluster, proxy):
    check_label_is_private(cluster, proxy, LABELS_SQL)


@pytest.mark.parametrize(
    "labels_sql",
    [
        "SELECT 'unknown' UNION ALL SELECT DISTINCT mode FROM wh.shipments",
        "SELECT tier FROM names JOIN wh.shipments USING (id) ORDER BY mode",
    ],
    ids=["literal", "enum_column"],
)
def test_keys_only_accepts_definition(cluster, proxy, labels_sql):
    connection = cluster.connect().execute(SETUP_SQL).execute("SET splitplan_upload_policy = 'keys_only'")
    connection.execute(f"CREATE TYPE label AS ENUM ({labels_sql})")
