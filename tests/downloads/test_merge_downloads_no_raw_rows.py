"""A MERGE with a local target must not download the remote rows that no WHEN clause uses."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import connect_endpoint

ROW_COUNT = 400_000
SETUP_SQL = "CREATE TABLE tracked AS SELECT i AS shipment_id, 'old' AS note FROM range(100) t(i)"
ROUTE_SETUP_SQL = "CREATE TABLE routes AS SELECT i AS route_id, 'old' AS note FROM range(1000) t(i)"
MERGE_PREFIX = "MERGE INTO tracked t USING wh.shipments s ON s.shipment_id = t.shipment_id "


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table(
        "shipments",
        f"SELECT i AS shipment_id, i % 1000 AS route_id, md5(i::VARCHAR) AS note FROM range({ROW_COUNT}) t(i)",
    )
    return RecordingProxy(small_cluster.state["endpoint"])


def check_download_bound(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint)
    connection.execute(f"{SETUP_SQL}; {ROUTE_SETUP_SQL}")
    proxy.reset_counters()
    (changed_row_count,) = connection.execute(sql).fetchone()
    max_row_bytes = 64
    assert 0 < changed_row_count <= 1000
    assert proxy.bytes_downloaded <= 2 * changed_row_count * max_row_bytes + (64 << 10)


@pytest.mark.parametrize(
    "sql",
    [
        MERGE_PREFIX + "WHEN NOT MATCHED AND s.route_id = 7 THEN INSERT VALUES (s.shipment_id, s.note)",
        MERGE_PREFIX + "WHEN MATCHED THEN UPDATE SET note = s.note WHEN NOT MATCHED THEN DO NOTHING",
        "MERGE INTO routes t USING wh.shipments s ON s.route_id = t.route_id "
        "WHEN MATCHED AND s.shipment_id < 10 THEN UPDATE SET note = s.note",
    ],
    ids=["conditional_insert", "do_nothing", "conditional_update"],
)
def test_merge_filters_in_cluster(small_cluster, proxy, sql):
    check_download_bound(small_cluster, proxy, sql)


def test_merge_with_filter_in_source_control(small_cluster, proxy):
    check_download_bound(
        small_cluster,
        proxy,
        "MERGE INTO tracked t USING (FROM wh.shipments WHERE route_id = 7) s ON s.shipment_id = t.shipment_id "
        "WHEN NOT MATCHED THEN INSERT VALUES (s.shipment_id, s.note)",
    )


def test_insert_or_ignore_downloads_only_new_rows(small_cluster, proxy):
    connection = connect_endpoint(small_cluster, proxy.endpoint)
    connection.execute("CREATE TABLE copied (shipment_id BIGINT PRIMARY KEY, note VARCHAR)")
    connection.execute(f"INSERT INTO copied SELECT i, 'old' FROM range(10, {ROW_COUNT}) t(i)")
    proxy.reset_counters()
    sql = "INSERT OR IGNORE INTO copied SELECT shipment_id, note FROM wh.shipments"
    assert connection.execute(sql).fetchone() == (10,)
    assert proxy.bytes_downloaded <= 2 * 10 * 64 + (64 << 10)


@pytest.mark.parametrize(
    "clauses",
    [
        "WHEN MATCHED AND s.route_id < 5 THEN DO NOTHING WHEN MATCHED AND s.route_id < 9 THEN DELETE",
        "WHEN MATCHED AND t.note = 'old' THEN UPDATE SET note = s.note WHEN NOT MATCHED AND s.route_id = 1 THEN INSERT "
        "VALUES (s.shipment_id, s.note)",
        "WHEN MATCHED AND s.route_id = 3 THEN UPDATE SET note = s.note WHEN NOT MATCHED BY SOURCE THEN DELETE "
        "WHEN NOT MATCHED THEN DO NOTHING",
        "WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = 'gone'",
        "WHEN MATCHED AND s.route_id > 0 THEN DO NOTHING WHEN MATCHED AND (s.route_id || '')::BOOLEAN THEN DELETE "
        "WHEN MATCHED THEN UPDATE SET note = 'first'",
        "WHEN MATCHED THEN DO NOTHING",
    ],
    ids=["shielded", "local_condition", "full_join", "by_source", "guarded_cast", "no_action"],
)
def test_merge_equals_duckdb_under_keys_only(small_cluster, proxy, clauses):
    connection = connect_endpoint(small_cluster, proxy.endpoint)
    connection.execute("SET splitplan_upload_policy = 'keys_only'; CREATE TABLE copied AS FROM wh.shipments")
    results = []
    for source in ("copied", "wh.shipments"):
        connection.execute(f"DROP TABLE IF EXISTS tracked; {SETUP_SQL}; INSERT INTO tracked VALUES (-1, 'old')")
        changed_rows = connection.execute(MERGE_PREFIX.replace("wh.shipments", source) + clauses).fetchall()
        results.append((changed_rows, connection.execute("FROM tracked ORDER BY ALL").fetchall()))
    assert results[0] == results[1]


def test_merge_with_condition_on_local_column(small_cluster, proxy):
    sql = "MERGE INTO routes t USING wh.shipments s ON s.route_id = t.route_id WHEN MATCHED AND "
    check_download_bound(small_cluster, proxy, sql + "s.shipment_id < length(t.note) THEN UPDATE SET note = s.note")
