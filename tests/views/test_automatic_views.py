"""The cluster creates the views that recurring queries repay, and drops them. Answers are compared with DuckDB's."""

import itertools
import json
import os
import re
import signal
import time

import pytest

from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, wait_until
from harness.configuration import write_settings

pytestmark = pytest.mark.parallel

ROW_COUNT = 400_000
SALES_SQL = f"""
    SELECT i AS id, (hash(i) % 8)::INTEGER AS store, ['web', 'shop', 'phone'][1 + i % 3] AS channel,
           if(i % 97 = 0, 'lost', 'sold') AS status, (hash(-i) % 100000 / 100)::DECIMAL(9, 2) AS amount,
           'buyer-' || i % 5000 AS buyer, md5(i::VARCHAR) AS code,
           TIMESTAMP '2026-01-01' + to_seconds(12 * i) AS sold_at
    FROM range({ROW_COUNT}) numbers(i)"""
PLAN_SQL = "CREATE TABLE plan AS SELECT i::INTEGER AS store, 'secret-' || i % 3 AS region FROM range(6) t(i)"
SOURCE = "wh.sales JOIN plan USING (store) WHERE sold_at >= DATE '2026-01-{day:02}'"
TOTALS = f"SELECT region, count(*), sum(amount) FROM {SOURCE} GROUP BY ALL ORDER BY ALL"
LOST = f"SELECT id, region FROM {SOURCE} AND status = 'lost' ORDER BY ALL"
LARGEST = f"SELECT id FROM {SOURCE} ORDER BY amount DESC, id LIMIT 7"
# These make the table count as large, and a second as a long time.
SCALED_SETTINGS = {"scan_overhead_value_count": 1000, "min_recurrence_seconds": 1}
QUIET_SECONDS = 4


class Warehouse:
    def __init__(self, start_cluster, directory, *load_options, **settings):
        self.directory = directory
        self.cluster = start_cluster("--workers", 1, "--coordinators", 2, *self.make_options(settings))
        self.cluster.load_query("sales", SALES_SQL, "--create", "--cluster-by", "store", *load_options)
        self.reference = connect_plain_duckdb(threads=1)
        self.reference.execute(f"CREATE SCHEMA wh; CREATE TABLE wh.sales AS {SALES_SQL}; {PLAN_SQL}")
        self.connect_clients()

    def make_options(self, settings):
        maintenance = {"compaction_interval_seconds": 1, "automatic_views": settings}
        return "--worker-threads", 1, "--settings", write_settings(self.directory, maintenance=maintenance)

    def connect_clients(self):
        """Successive queries alternate between the coordinators."""
        paths = self.cluster.data_directory.glob("coordinator-*/config.json")
        addresses = [json.loads(path.read_text())["coordinator"]["client_address"] for path in paths]
        clients = [connect_warehouse(address, self.cluster.token, threads=1).execute(PLAN_SQL) for address in addresses]
        self.clients, self.days = itertools.cycle(clients), itertools.cycle(range(2, 21))

    def restart_cluster(self, **settings):
        self.cluster.stop_processes()
        self.cluster.start_processes(*self.make_options(settings))
        self.connect_clients()

    def run_query(self, template):
        """Returns whether the query read a view and few rows."""
        sql, client = template.format(day=next(self.days)), next(self.clients)
        assert client.execute(sql).fetchall() == self.reference.execute(sql).fetchall()
        summary = get_last_query(client)
        return bool(summary["materialized_views"]) and summary["rows_scanned"] < ROW_COUNT / 20

    def repeat_until_answered_by_views(self, *templates):
        wait_until(lambda: all([self.run_query(template) for template in templates]), timeout_seconds=120)  # noqa: C419

    def repeat_for_seconds(self, template, seconds):
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            self.run_query(template)

    def list_views(self):
        return json.loads(self.cluster.run_command("materialized-view", "list").stdout)


@pytest.fixture
def create_warehouse(start_cluster, tmp_path):
    return lambda *load_options, **settings: Warehouse(start_cluster, tmp_path, *load_options, **settings)


def test_recurring_queries_come_to_read_views(create_warehouse):
    warehouse = create_warehouse(**SCALED_SETTINGS)
    warehouse.repeat_until_answered_by_views(TOTALS, LOST, LARGEST)
    assert warehouse.run_query("SELECT monthname(sold_at), avg(amount) FROM wh.sales GROUP BY ALL ORDER BY ALL")
    views = warehouse.list_views()
    assert {view["origin"] for view in views} == {"automatic"}
    assert sum(view["byte_count"] for view in views) <= 0.05 * views[0]["table_byte_count"]
    used_views = [view for view in views if view["query_count"] > 0]
    assert len(used_views) >= 3
    for view in used_views:
        assert view["last_used_at"].endswith("Z")
        assert view["upkeep_read_row_count"] > 0
        assert view["upkeep_written_byte_count"] >= view["byte_count"] > 0

    warehouse.restart_cluster(**SCALED_SETTINGS)
    counts = {view["name"]: view["query_count"] for view in warehouse.list_views()}
    assert all(counts[view["name"]] == view["query_count"] for view in used_views)


def test_view_of_known_size_does_not_wait_for_samples_of_others(create_warehouse):
    warehouse = create_warehouse(**SCALED_SETTINGS, budget_percent=0)
    for _ in range(60):
        for template in (TOTALS, LOST):
            warehouse.run_query(template)
    # The worker stops in the sample of the view for LOST.
    warehouse.cluster.environment["SPLITPLAN_PAUSE_AT"] = "write.after_segment"
    warehouse.restart_cluster(**SCALED_SETTINGS | {"min_recurrence_seconds": 0, "budget_percent": 5})
    wait_until(lambda: not warehouse.cluster.is_process_runnable("worker-0"))
    try:
        (view,) = wait_until(warehouse.list_views)
        assert "sum(amount)" in view["query"]
    finally:
        os.kill(warehouse.cluster.get_pid("worker-0"), signal.SIGCONT)
    warehouse.repeat_until_answered_by_views(TOTALS, LOST)


def test_build_is_urgent_only_for_the_rows_that_queries_read(create_warehouse):
    warehouse = create_warehouse("--partition-by", "date_trunc('week', sold_at)", **SCALED_SETTINGS)
    warehouse.repeat_until_answered_by_views(TOTALS.replace("2026-01-{day:02}", "2026-02-16"))
    logs = "".join(path.read_text() for path in warehouse.cluster.data_directory.glob("logs/coordinator-*.log"))
    urgent_row_counts = [int(count) for count in re.findall(r"urgent_row_count=(\d+)", logs)]
    assert urgent_row_counts
    assert all(ROW_COUNT / 10 < count < ROW_COUNT / 4 for count in urgent_row_counts)
    wait_until(lambda: all(view["covered_row_count"] == ROW_COUNT for view in warehouse.list_views()))


def test_new_table_does_not_inherit_the_totals_of_its_name(create_warehouse):
    warehouse = create_warehouse(**SCALED_SETTINGS)
    warehouse.repeat_until_answered_by_views(TOTALS)
    warehouse.cluster.run_command("table", "drop", "sales")
    warehouse.cluster.load_query("sales", SALES_SQL, "--create", "--cluster-by", "store")
    time.sleep(QUIET_SECONDS)
    assert warehouse.list_views() == []


def test_one_view_answers_other_literals_and_groupings(create_warehouse):
    warehouse = create_warehouse(**SCALED_SETTINGS | {"min_recurrence_seconds": 3})
    source = "FROM wh.sales WHERE sold_at >= DATE '2026-01-{day:02}'"
    warehouse.repeat_until_answered_by_views(
        f"SELECT sum(amount) {source} AND channel = 'web'",
        f"SELECT sum(amount) {source} AND channel = 'shop'",
        f"SELECT store, count(*) {source} GROUP BY ALL ORDER BY ALL",
    )
    assert warehouse.run_query(f"SELECT store, sum(amount) {source} AND channel = 'phone' GROUP BY ALL ORDER BY ALL")


def test_floating_point_key_does_not_delay_other_views(create_warehouse):
    warehouse = create_warehouse(**SCALED_SETTINGS)
    sql = f"SELECT store, channel, amount, store % 2 / 4 AS discount FROM ({SALES_SQL})"
    warehouse.cluster.load_query("offers", sql, "--create")
    warehouse.reference.execute(f"CREATE TABLE wh.offers AS {sql}")
    template = "SELECT {}, sum(amount) FROM wh.offers GROUP BY ALL ORDER BY ALL"
    wait_until(lambda: [warehouse.run_query(template.format(key)) for key in ("discount", "channel")] == [False, True])
    logs = "".join(path.read_text() for path in warehouse.cluster.data_directory.glob("logs/coordinator-*.log"))
    assert "created materialized view" in logs
    assert "UNSUPPORTED" not in logs


def test_definitions_and_totals_hold_no_private_value(create_warehouse):
    warehouse = create_warehouse(**SCALED_SETTINGS, budget_percent=100)
    warehouse.repeat_until_answered_by_views(
        "SELECT sum(amount) FROM wh.sales WHERE buyer = 'buyer-4711'",
        "SELECT sum(amount * 4711) FILTER (channel <> 'secret') FROM wh.sales WHERE store IN (SELECT store FROM plan)",
    )
    warehouse.run_query("SELECT id FROM wh.sales WHERE status = 'secret'")
    queries = " ".join(view["query"] for view in warehouse.list_views())
    warehouse.restart_cluster()
    bucket = Bucket(warehouse.cluster)
    totals = b"".join(bucket.get_object(key) for key in bucket.list_keys() if key.startswith("query_history/totals/"))
    assert b"buyer" in totals
    for text in ("secret", "4711"):
        assert text not in queries
        assert text.encode() not in totals


def test_statements_that_do_not_recur_create_nothing(create_warehouse):
    warehouse = create_warehouse(scan_overhead_value_count=0, min_recurrence_seconds=0)
    for template in (TOTALS, LOST, LARGEST):
        warehouse.run_query(template)
    warehouse.repeat_for_seconds("SELECT count(*), max(sold_at) FROM wh.sales", QUIET_SECONDS)
    assert warehouse.list_views() == []
    warehouse.repeat_until_answered_by_views(TOTALS)


@pytest.mark.parametrize(
    "settings",
    [{"min_recurrence_seconds": 1}, {"scan_overhead_value_count": 1000}, SCALED_SETTINGS | {"budget_percent": 0}],
    ids=["cheap_scans", "short_burst", "no_budget"],
)
def test_view_that_would_not_pay_is_not_created(create_warehouse, settings):
    warehouse = create_warehouse(**settings)
    warehouse.repeat_for_seconds(TOTALS, 2 * QUIET_SECONDS)
    assert warehouse.list_views() == []


@pytest.mark.parametrize("settings", [{"max_unused_seconds": 2}, {"budget_percent": 0}, {"budget_percent": 1e-6}])
def test_only_automatic_views_are_dropped(create_warehouse, settings):
    warehouse = create_warehouse(**SCALED_SETTINGS)
    query = "SELECT channel, count(*) FROM sales GROUP BY ALL"
    warehouse.cluster.run_command("materialized-view", "create", "channels", "--query", query)
    warehouse.repeat_until_answered_by_views(TOTALS)
    warehouse.restart_cluster(**SCALED_SETTINGS, **settings)
    wait_until(lambda: len(warehouse.list_views()) == 1)
    time.sleep(QUIET_SECONDS)
    assert [(view["name"], view["origin"]) for view in warehouse.list_views()] == [("channels", "manual")]
    assert not warehouse.run_query(TOTALS)
