"""A Python UDF that reads only local columns must not make the client download the joined remote rows."""

import duckdb
import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import check_raw_download_is_refused, connect_endpoint

JOIN_SQL = "FROM plan p JOIN wh.shipments s USING (route_id)"
QUERIES = {
    "group_key": f"SELECT normalize_region(p.region), max(s.note) {JOIN_SQL} GROUP BY ALL",
    "aggregate_argument": f"SELECT max(normalize_region(p.region) || s.note) {JOIN_SQL}",
    "disjunction": f"SELECT max(s.note) {JOIN_SQL} WHERE normalize_region(p.region) = 'R1' OR s.note < '1'",
}


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table(
        "shipments", "SELECT i % 100 AS route_id, md5(i::VARCHAR) AS note FROM range(200000) t(i)"
    )
    return RecordingProxy(small_cluster.state["endpoint"])


def create_plan(connection):
    connection.create_function("normalize_region", lambda region: region.upper(), ["VARCHAR"], "VARCHAR")
    connection.execute("CREATE TABLE plan AS SELECT i AS route_id, 'r' || i % 5 AS region FROM range(100) t(i)")
    return connection


def check_download_bound(cluster, proxy, sql):
    connection = create_plan(connect_endpoint(cluster, proxy.endpoint))
    proxy.reset_counters()
    rows = connection.execute(sql).fetchall()
    assert proxy.bytes_downloaded <= 2 * len(repr(rows)) + (64 << 10)


@pytest.mark.parametrize("query_name", QUERIES)
def test_local_udf_keeps_aggregate_remote(small_cluster, proxy, query_name):
    check_download_bound(small_cluster, proxy, QUERIES[query_name])


def test_udf_in_local_subquery_control(small_cluster, proxy):
    sql = """SELECT region, max(s.note) FROM (SELECT route_id, normalize_region(region) AS region FROM plan)
             JOIN wh.shipments s USING (route_id) GROUP BY ALL"""
    check_download_bound(small_cluster, proxy, sql)


def test_udf_error_needs_a_joined_row(small_cluster, proxy):
    connection = connect_endpoint(small_cluster, proxy.endpoint)
    connection.create_function("parse_region", lambda region: int(region), ["VARCHAR"], "BIGINT")
    connection.execute("CREATE TABLE plan AS FROM (VALUES (1, '7'), (2, '07'), (100, 'none')) t(route_id, region)")
    sql = f"SELECT parse_region(p.region), count(*) {JOIN_SQL} GROUP BY ALL"
    assert connection.execute(sql).fetchall() == [(7, 4000)]
    assert "(value)" not in connection.execute(f"EXPLAIN {sql}").fetchone()[1]
    connection.execute("INSERT INTO plan VALUES (3, 'none')")
    with pytest.raises(duckdb.Error, match="invalid literal for int"):
        connection.execute(sql).fetchall()


def test_local_udf_under_keys_only(small_cluster, proxy):
    check_download_bound(small_cluster, proxy, f"SET splitplan_upload_policy = 'keys_only'; {QUERIES['group_key']}")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(s.note) FROM wh.shipments s LEFT JOIN plan p ON s.route_id = p.route_id "
        "AND (normalize_region(p.region) = 'R1' OR s.note < '1') WHERE p.region IS NULL",
        "SELECT normalize_region(p.region), max(s.note) FROM plan p "
        "JOIN (FROM wh.shipments WHERE random() < 0.9) s USING (route_id) GROUP BY ALL",
        "SELECT (SELECT max(normalize_region(p.region) || s.note) FROM wh.shipments s WHERE s.route_id = p.route_id) "
        "FROM plan p",
    ],
    ids=["outer_join_condition", "nondeterministic_input", "correlated_subquery"],
)
def test_local_udf_whose_arguments_cannot_be_listed(small_cluster, proxy, sql):
    rows = check_raw_download_is_refused(create_plan(connect_endpoint(small_cluster, proxy.endpoint)), proxy, sql)
    expected_rows = create_plan(small_cluster.connect_oracle()).execute(sql).fetchall()
    assert len(rows) == len(expected_rows)
    assert "random()" in sql or sorted(rows) == sorted(expected_rows)
