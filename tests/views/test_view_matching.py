"""Which queries read which materialized view, and what `suggest` proposes. Answers are compared with plain DuckDB's."""

import json

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, run_cluster
from harness.explain import list_operators
from harness.results import assert_results_equal, fetch_result

ROW_COUNT = 200_000
SALES_SQL = f"""
    SELECT i AS id, nullif(hash(i) % 10, 0)::INTEGER AS store, nullif(i % 4, 0)::INTEGER AS hours,
           if(i % 101 = 0, 'lost', ['sold', 'Sold'][1 + i % 7 // 6]) AS status, (i % 1000)::INTEGER AS quantity,
           nullif(hash(-i) % 100000 / 100, 7)::DECIMAL(9, 2) AS amount, md5(i::VARCHAR) AS code,
           TIMESTAMP '2026-01-01' + to_seconds(50 * i) AS sold_at, timezone('UTC', sold_at) AS paid_at
    FROM range({ROW_COUNT}) numbers(i)"""
PLAN_SQL = """
    SET TimeZone = 'UTC';
    CREATE TABLE plan AS FROM (VALUES
        (1, 'north', 1, 0.125, 0.5::DOUBLE, 3, 'inf'::DOUBLE), (1, 'south', 2, 1.5, 1.1, 2000000000, 1),
        (2, 'south', NULL, NULL, NULL, 4, 1), (NULL, 'west', 1, 2, 2, 5, 1), (77, 'east', 1, 2, 2, 6, 1)
    ) rows(store, region, max_hours, rate, weight, units, extreme)"""
VIEWS = {
    "daily": "SELECT store, sold_at::DATE, avg(amount), sum(quantity) FROM sales GROUP BY ALL",
    "monthly": "SELECT store, date_trunc('month', sold_at), avg(amount), sum(quantity) FROM sales GROUP BY ALL",
    "paid": "SELECT date_trunc('day', paid_at), max(amount) FROM sales GROUP BY ALL",
    "hours": "SELECT store, status, median(hours), sum(amount) FROM sales WHERE hours > 1 GROUP BY ALL",
    "lost": "SELECT id, store, code FROM sales WHERE status = 'lost'",
    "top": """SELECT code FROM sales QUALIFY row_number()
              OVER (PARTITION BY store, date_trunc('month', sold_at) ORDER BY amount DESC, id) <= 10""",
}
JOIN = "wh.sales s JOIN plan p USING (store)"
TOP_SQL = "SELECT code FROM wh.sales WHERE store IN (SELECT store FROM plan) AND {} ORDER BY amount {}, id LIMIT {}"


def run_view_command(cluster, *arguments):
    return json.loads(cluster.run_command("materialized-view", *arguments).stdout)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("matching"), "--workers", 2, "--worker-threads", 1) as running_cluster:
        for name in ("sales", "orders"):
            running_cluster.load_query(name, SALES_SQL, "--create", "--cluster-by", "store")
        for name, sql in VIEWS.items():
            run_view_command(running_cluster, "create", name, "--query", sql)
        yield running_cluster


@pytest.fixture(scope="module")
def reference():
    with connect_plain_duckdb(threads=1) as connection:
        connection.execute(f"CREATE SCHEMA wh; CREATE TABLE wh.sales AS {SALES_SQL}; {PLAN_SQL}")
        yield connection.execute("CREATE VIEW wh.orders AS FROM wh.sales")


@pytest.fixture
def client(cluster):
    with cluster.connect_client(threads=1) as connection:
        yield connection.execute(PLAN_SQL)


def check_query(client, reference, sql):
    """Returns the names of the views that `sql` read."""
    assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql), is_ordered=False)
    return get_last_query(client)["materialized_views"]


@pytest.mark.parametrize(
    ("sql", "expected_views"),
    [
        (f"SELECT region, count(*), avg(amount), sum(quantity) FROM {JOIN} GROUP BY ROLLUP (region)", "monthly"),
        (f"SELECT sum(amount) FROM {JOIN} WHERE sold_at >= DATE '2026-02-01'", "monthly"),
        (f"SELECT sum(amount) FROM {JOIN} WHERE sold_at BETWEEN '2026-01-20 07:30' AND '2026-04-03'", "daily,monthly"),
        (f"SELECT dayname(sold_at), count(*) FROM {JOIN} GROUP BY ALL", "daily"),
        (f"SELECT hour(sold_at), count(*) FROM {JOIN} GROUP BY ALL", ""),
        ("SELECT region, count(*), count(amount) FROM plan LEFT JOIN wh.sales USING (store) GROUP BY ALL", "monthly"),
        ("SELECT store, count(*), sum(rate) FROM plan FULL JOIN wh.sales USING (store) GROUP BY ALL", "monthly"),
        ("SELECT sum(coalesce(amount, 1)) FROM plan LEFT JOIN wh.sales USING (store)", ""),
        ("FROM plan p WHERE NOT EXISTS (FROM wh.sales s WHERE s.store = p.store AND sold_at >= '2026-04-20')", "daily"),
        ("SELECT region, store NOT IN (SELECT store FROM wh.sales) FROM plan", "monthly"),
        ("SELECT count(*), sum(amount) FROM wh.sales WHERE store NOT IN (SELECT units FROM plan)", "monthly"),
        ("SELECT count(*), sum(id) FROM wh.sales WHERE store NOT IN (SELECT units FROM plan)", ""),
        (f"SELECT region, sum(amount * rate), avg(rate * amount) FROM {JOIN} GROUP BY ALL", "monthly"),
        (f"SELECT region, avg(weight * amount) FROM {JOIN} GROUP BY ALL", ""),
        (f"SELECT region, sum(amount / 3) FROM {JOIN} GROUP BY ALL", ""),
        (f"SELECT region, sum(amount::DOUBLE) FROM {JOIN} GROUP BY ALL", ""),
        (f"SELECT sum(quantity * extreme) FROM {JOIN}", ""),
        (f"SELECT sum(quantity * units) FROM {JOIN} WHERE region = 'north'", "monthly"),
        (f"SELECT sum(amount::DECIMAL(9, 1)) FROM {JOIN}", ""),
        (
            f"SELECT count(*) FILTER (hours > max_hours), avg(hours), median(hours) FROM {JOIN} WHERE hours >= 2",
            "hours",
        ),
        (
            "SELECT count(DISTINCT store), count(*) FROM wh.sales WHERE hours = 3 AND status COLLATE NOCASE = 'SOLD'",
            "hours",
        ),
        ("SELECT status, count(*) FROM wh.sales WHERE hours >= 1 GROUP BY ALL", ""),
        (f"SELECT code, status, region FROM {JOIN} WHERE status = 'lost'", "lost"),
        ("SELECT amount FROM wh.sales WHERE status = 'lost'", ""),
        (TOP_SQL.format("sold_at >= '2026-01-25'", "DESC", 10), "top"),
        (TOP_SQL.format("true", "DESC", 11), ""),
        (TOP_SQL.format("true", "ASC", 10), ""),
        (TOP_SQL.format("id % 2 = 0", "DESC", 10), ""),
    ],
)
def test_query_reads_the_cheapest_exact_view(client, reference, sql, expected_views):
    assert check_query(client, reference, sql) == expected_views


def test_view_does_not_hide_an_overflow(client):
    with pytest.raises(duckdb.Error, match="Overflow"):
        client.execute(f"SELECT sum(quantity * units) FROM {JOIN}").fetchall()


def test_periods_of_timestamptz_are_those_of_utc(client, reference):
    by_day = "SELECT paid_at::DATE, max(amount) FROM wh.sales GROUP BY ALL"
    since_local_midnight = "SELECT count(*) FROM wh.sales WHERE paid_at >= '2026-02-01'"
    assert check_query(client, reference, f"SET TimeZone = 'Asia/Kolkata'; {by_day}") == ""
    assert check_query(client, reference, since_local_midnight) == "paid"
    assert check_query(client, reference, f"SET TimeZone = 'UTC'; {by_day}") == "paid"


def test_explain_and_setting(client, reference):
    sql = f"SELECT sum(amount) FROM {JOIN}"

    def explain_views():
        (lines,) = filter(None, (node["extra_info"].get("Materialized Views") for node in list_operators(client, sql)))
        return lines

    assert {"monthly: used", "paid: not used, because it is not grouped by store"} < set(explain_views())
    assert "monthly: used" in client.execute(f"EXPLAIN ANALYZE {sql}").fetchone()[1]
    client.execute("SET splitplan_use_materialized_views = false")
    assert "splitplan_use_materialized_views" in explain_views()
    assert check_query(client, reference, sql) == ""


def test_view_needs_the_grant_of_its_table(cluster, reference):
    sql = "SELECT store, sum(amount) FROM wh.sales GROUP BY ALL"
    with connect_warehouse(cluster.endpoint, cluster.create_token("ann", "--tables", "sales")) as connection:
        assert check_query(connection, reference, sql) == "monthly"
    token = cluster.create_token("bob", "--tables", "orders")
    with connect_warehouse(cluster.endpoint, token) as connection:
        for forbidden_sql in (sql, "FROM wh.monthly"):
            with pytest.raises(duckdb.Error):
                connection.execute(forbidden_sql)
    environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": token}
    assert (
        "PERMISSION_DENIED" in cluster.run_command("materialized-view", "suggest", env=environment, check=False).stderr
    )


def test_suggested_views_answer_the_history_with_other_literals(cluster, client, reference):
    source = "wh.orders JOIN plan USING (store) WHERE sold_at >= DATE '2026-01-{}'"
    templates = [
        f"SELECT region, sum(amount * rate), count(*) FILTER (hours > max_hours) FROM {source} GROUP BY ALL",
        f"SELECT id, region FROM {source} AND status = 'lost'",
        f"SELECT id FROM {source} ORDER BY amount DESC, id LIMIT 7",
    ]
    for day in (18, 19, 20):
        for template in templates:
            assert check_query(client, reference, template.format(day)) == ""
        client.execute("SELECT sum(quantity * 4711) FROM wh.orders WHERE status = 'private'").fetchall()
        client.execute("SELECT store, count(DISTINCT code) FROM wh.orders GROUP BY ALL").fetchall()
    client.execute("SELECT month(paid_at), count(*) FROM wh.orders GROUP BY ALL").fetchall()

    def select_views(*arguments):
        return [view for view in run_view_command(cluster, *arguments) if view["table_name"] == "orders"]

    assert select_views("suggest", "--budget-percent", 1e-6) == []
    proposals = select_views("suggest")
    assert not any(
        text in proposal["query"] for proposal in proposals for text in ("private", "4711", "code", "paid_at")
    )
    assert select_views("list") == []
    assert {view["name"] for view in select_views("suggest", "--apply")} == {view["name"] for view in proposals}
    assert sum(view["byte_count"] for view in select_views("list")) <= 0.05 * proposals[0]["table_byte_count"]
    assert select_views("suggest") == []
    for template in templates:
        assert check_query(client, reference, template.format(27)) != ""
        assert get_last_query(client)["rows_scanned"] < ROW_COUNT / 50
