"""A correction removes its rows from the parts of a view, so that queries go on reading them."""

import json

import pytest

from harness.cluster import connect_plain_duckdb, get_last_query, run_cluster
from harness.configuration import TWO_WORKER_OPTIONS, write_settings
from harness.results import assert_results_equal, fetch_result
from harness.tables import generate_table_name

ROW_COUNT = 60_000
# Only the row with id 11 has an amount in store 11, and only the one with id 12 is in store 12.
SALES_SQL = """
    SELECT i AS id, if(i = 12, 12, nullif(i % 12, 5)) AS store, DATE '2026-01-30' + (i % 5)::INTEGER AS day,
           CASE WHEN store IS DISTINCT FROM 11 OR i = 11 THEN i / 4 END::DECIMAL(9, 2) AS amount, i / 8 AS weight,
           if(i % 499 < 2, 'returned', 'sold') AS status FROM {} t(i)"""
# Each is both the query of a view and one that it answers.
QUERIES = {
    "totals": "SELECT store, count(*), count(amount), sum(amount) FROM {} GROUP BY ALL",
    "grand_total": "SELECT count(*) FILTER (id > 30000), avg(amount) FROM {}",
    "monthly": "SELECT store, date_trunc('month', day), avg(id) FROM {} GROUP BY ALL",
    "returns": "SELECT status, day FROM {} WHERE status = 'returned'",
    "extremes": "SELECT status, min(amount), max(amount) FROM {} GROUP BY ALL",
    "largest": "SELECT id FROM {} QUALIFY row_number() OVER (PARTITION BY status ORDER BY id DESC) <= 3",
    "weights": "SELECT day, avg(weight) FROM {} GROUP BY ALL",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("corrections")
    settings_path = write_settings(directory, maintenance={"is_disabled": True})
    with run_cluster(directory / "cluster", "--workers", 2, "--worker-threads", 1, "--settings", settings_path) as run:
        yield run


class Sales:
    def __init__(self, cluster):
        self.cluster, self.name = cluster, generate_table_name()
        sql = SALES_SQL.format(f"range({ROW_COUNT})")
        self.reference = connect_plain_duckdb(threads=1).execute(f"CREATE TABLE sales AS {sql}")
        cluster.load_query(self.name, sql, "--create", "--partition-by", "day", "--cluster-by", "store")
        for name, query in QUERIES.items():
            cluster.run_command("materialized-view", "create", self.name + name, "--query", query.format(self.name))

    def delete_rows(self, predicate):
        self.reference.execute(f"DELETE FROM sales WHERE {predicate}")
        self.cluster.load_files(self.name, "--replace-where", predicate)

    def check_answers(self, max_uncovered_row_count=0):
        """Returns the names of the views that have lost a part."""
        views = json.loads(self.cluster.run_command("materialized-view", "list").stdout)
        uncovered = {view["name"]: view["table_row_count"] - view["covered_row_count"] for view in views}
        lost_names = {name for name in QUERIES if uncovered[self.name + name] > max_uncovered_row_count}
        with self.cluster.connect_client(threads=1) as client:
            for name, query in QUERIES.items():
                actual = fetch_result(client, query.format(f"wh.{self.name}"))
                assert_results_equal(actual, fetch_result(self.reference, query.format("sales")), is_ordered=False)
                assert name in lost_names or self.name + name in get_last_query(client)["materialized_views"]
        return lost_names


@pytest.fixture
def sales(cluster):
    table = Sales(cluster)
    yield table
    cluster.run_command("table", "drop", table.name)


def test_only_a_floating_point_sum_is_rebuilt(sales):
    # In turn: the last value of a sum, a whole group, a NULL key, one of several equal rows, and many rows.
    for predicate in ("id = 11", "id = 12", "id = 17", "id = 998", "id % 7 = 3 AND id BETWEEN 100 AND 50000"):
        sales.delete_rows(predicate)
        assert sales.check_answers() == {"weights"}
    sales.cluster.run_command("compact", sales.name)
    assert sales.check_answers() == set()


def test_deleted_extreme_or_top_row_is_rebuilt(sales):
    sales.delete_rows(f"id >= {ROW_COUNT - 2}")
    assert sales.check_answers() == {"weights", "extremes", "largest"}


def test_merge_leaves_only_its_new_rows_uncovered(sales):
    sql = f"SELECT * REPLACE (3::BIGINT AS store) FROM ({SALES_SQL.format('range(1000, 9000, 100)')})"
    sales.reference.execute(f"DELETE FROM sales WHERE id IN (SELECT id FROM ({sql})); INSERT INTO sales {sql}")
    sales.cluster.load_query(sales.name, sql, "--merge-on", "id")
    assert sales.check_answers(max_uncovered_row_count=80) == {"weights"}


def test_rewritten_segment_leaves_the_others_covered(sales):
    """All rows of the segment count as deleted, including its extremes, and the remaining ones as new."""
    sales.delete_rows("day = DATE '2026-02-01' AND id BETWEEN 100 AND 50000")
    assert sales.check_answers(max_uncovered_row_count=ROW_COUNT // 25) == {"weights", "extremes", "largest"}


def test_disabled_correction_discards_the_parts(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, maintenance={"is_disabled": True, "discards_corrected_view_parts": True})
    sales = Sales(start_cluster(*TWO_WORKER_OPTIONS, "--settings", settings_path))
    sales.delete_rows("id = 998")
    assert sales.check_answers() == set(QUERIES)
