"""Views answer the common ways to write periods, bounds and NULL handling, and only where that is exact."""

import pytest

from harness.cluster import connect_plain_duckdb, get_last_query, run_cluster
from harness.results import assert_results_equal, fetch_result

ROW_COUNT = 400_000
# The times span both changes of daylight saving time, and `archived_at` has one of Chicago's local mean time.
SHIPMENTS_SQL = f"""
    SELECT i AS id, (hash(i) % 8)::INTEGER AS depot, nullif(i % 50, 7) AS hours,
           TIMESTAMP '2026-03-01' + to_seconds(i * 55) AS shipped_at, timezone('UTC', shipped_at) AS scanned_at,
           if(i = 0, TIMESTAMPTZ '1880-01-01 05:55:00+00', scanned_at) AS archived_at,
           if(depot < 7, nullif(hash(-i) % 100, 3) / 4, NULL)::DECIMAL(9, 2) AS charge
    FROM range({ROW_COUNT}) t(i)"""
VIEWS = {
    "daily": "SELECT depot, date_trunc('day', shipped_at), avg(charge) FROM shipments GROUP BY ALL",
    "hourly": "SELECT date_trunc('hour', scanned_at), sum(charge) FROM shipments GROUP BY ALL",
    "archive": "SELECT date_trunc('hour', archived_at), sum(charge) FROM shipments GROUP BY ALL",
    "buckets": "SELECT time_bucket(INTERVAL 15 MINUTE, shipped_at), count(*) FROM shipments GROUP BY ALL",
}
WEEKS_SQL = """CREATE TABLE weeks AS
    SELECT i AS week, nullif(DATE '2026-02-20' + 7 * i::INTEGER, '2026-03-06') AS first_day, first_day + 8 AS end_day
    FROM range(45) t(i)"""
BY_DAY = "SELECT {}::DATE, sum(charge) FROM wh.shipments GROUP BY ALL"
BY_WEEK = "SELECT week, count(id), sum(charge) FROM weeks {} JOIN wh.shipments ON {} GROUP BY ALL"
BY_BUCKET = "SELECT time_bucket(INTERVAL {}, shipped_at), count(*) FROM wh.shipments WHERE {} GROUP BY ALL"
BY_DEPOT = "SELECT depot, {} FROM wh.shipments WHERE {} GROUP BY ALL"
IN_WEEK = "shipped_at >= first_day AND shipped_at < end_day"
# Each has the session's time zone, the query, the view that it must read, and the rule without which it reads none.
ANSWERED_CASES = [
    ("America/Chicago", BY_DAY.format("scanned_at"), "hourly", "view_local_periods"),
    ("Europe/Berlin", "SELECT hour(scanned_at), count(*) FROM wh.shipments GROUP BY 1", "hourly", "view_local_periods"),
    ("UTC", BY_WEEK.format("INNER", IN_WEEK), "daily", "view_date_bounds"),
    ("UTC", BY_WEEK.format("LEFT", "first_day <= shipped_at AND end_day > shipped_at"), "daily", "view_date_bounds"),
    (
        "UTC",
        BY_DEPOT.format("sum(charge)", "shipped_at >= (SELECT max(shipped_at)::DATE - 90 FROM wh.shipments)"),
        "daily",
        "view_date_bounds",
    ),
    ("UTC", BY_BUCKET.format("15 MINUTE", "shipped_at >= '2026-04-01 07:45'"), "buckets", "view_time_buckets"),
    ("UTC", BY_BUCKET.format("90 MINUTE", "true"), "buckets", "view_time_buckets"),
    ("UTC", BY_BUCKET.format("14 DAY", "true"), "daily", "view_time_buckets"),
    ("UTC", BY_BUCKET.format("2 MONTH", "true"), "daily", "view_time_buckets"),
    ("UTC", BY_DEPOT.format("sum(coalesce(charge, 0))", "true"), "daily", "view_coalesce"),
    ("UTC", BY_DEPOT.format("avg(coalesce(charge, 2.5))", "true"), "daily", "view_coalesce"),
    ("UTC", BY_DEPOT.format("count(id)", "true"), "daily", "view_counts_without_nulls"),
]
UNANSWERED_CASES = [
    ("Asia/Kolkata", BY_DAY.format("scanned_at")),
    ("Australia/Lord_Howe", BY_DAY.format("scanned_at")),
    ("America/Chicago", BY_DAY.format("archived_at")),
    ("UTC", BY_WEEK.format("INNER", "shipped_at BETWEEN first_day AND end_day")),
    ("UTC", BY_WEEK.format("INNER", "shipped_at >= first_day + INTERVAL 1 MINUTE AND shipped_at < end_day")),
    ("UTC", BY_BUCKET.format("20 MINUTE", "true")),
    ("UTC", BY_BUCKET.format("15 MINUTE", "shipped_at >= '2026-04-01 07:40'")),
    ("UTC", BY_DEPOT.format("count(hours)", "true")),
    ("UTC", BY_DEPOT.format("sum(coalesce(charge, hours))", "true")),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("forms"), "--workers", 2, "--worker-threads", 1) as running_cluster:
        running_cluster.load_query("shipments", SHIPMENTS_SQL, "--create", "--cluster-by", "depot")
        for name, query in VIEWS.items():
            running_cluster.run_command("materialized-view", "create", name, "--query", query)
        yield running_cluster


@pytest.fixture(scope="module")
def reference():
    with connect_plain_duckdb(threads=1) as connection:
        yield connection.execute(f"CREATE SCHEMA wh; CREATE TABLE wh.shipments AS {SHIPMENTS_SQL}; {WEEKS_SQL}")


@pytest.fixture
def client(cluster):
    with cluster.connect_client(threads=1) as connection:
        yield connection.execute(WEEKS_SQL)


def check_query(client, reference, time_zone, sql):
    """Returns the names of the views that `sql` read."""
    sql = f"SET TimeZone = '{time_zone}'; {sql}"
    assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql), is_ordered=False)
    return get_last_query(client)["materialized_views"]


@pytest.mark.parametrize("case", ANSWERED_CASES, ids=lambda case: case[3])
def test_view_answers_query_unless_its_rule_is_disabled(client, reference, case):
    time_zone, sql, view_name, rule_name = case
    assert check_query(client, reference, time_zone, sql) == view_name
    assert get_last_query(client)["rows_scanned"] < ROW_COUNT / 10
    client.execute(f"SET splitplan_disabled_passes = '{rule_name}'")
    assert check_query(client, reference, time_zone, sql) == ""


@pytest.mark.parametrize(("time_zone", "sql"), UNANSWERED_CASES)
def test_query_that_needs_finer_rows_scans_the_table(client, reference, time_zone, sql):
    assert check_query(client, reference, time_zone, sql) == ""


def test_count_follows_a_load_of_nulls(cluster, client):
    cluster.load_query("parcels", "SELECT i AS id, i % 3 AS size FROM range(9000) t(i)", "--create")
    query = "SELECT size, count(*) FROM parcels GROUP BY ALL"
    sql = "SELECT size, count(id) FROM wh.parcels GROUP BY ALL ORDER BY ALL"
    for expected_views in ("sizes", ""):
        cluster.run_command("materialized-view", "create", "sizes", "--query", query)
        assert client.execute(sql).fetchall() == [(size, 3000) for size in range(3)]
        assert get_last_query(client)["materialized_views"] == expected_views
        cluster.load_query("parcels", "SELECT NULL::BIGINT AS id, 1::BIGINT AS size")
