"""An arithmetic predicate after a UDF prunes (A10), and its operands stay in the cluster (W3, B1, A2)."""

import pytest

from harness.cluster import get_last_query

ROW_COUNT = 400_000
MARGIN_PREDICATE = "revenue - cost > 0"
# "is_open" reads only the column "depot", whose download is far below 1 MiB.


@pytest.fixture(scope="module")
def orders_cluster(small_cluster):
    rows = f"""SELECT i AS id, i % 2 AS depot, (hash(i) % 1000000000)::BIGINT AS revenue,
                      (hash(-i) % 1000000000)::BIGINT AS cost FROM range({ROW_COUNT}) t(i)"""
    small_cluster.create_table("orders", rows, "--cluster-by", "id")
    return small_cluster


def run_count(cluster, predicate, max_download_bytes=0):
    """Checks the count of the rows that satisfy predicate, and returns the statistics of that query."""
    sql = f"SELECT count(*) FROM wh.orders WHERE is_open(depot) AND {predicate}"
    oracle = cluster.connect_oracle().execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    oracle.execute("CREATE MACRO is_open(depot) AS depot = 1")
    connection = cluster.connect().create_function("is_open", lambda depot: depot == 1, ["BIGINT"], "BOOLEAN")
    connection.execute(f"SET splitplan_result_cache = false; SET splitplan_max_download_bytes = {max_download_bytes}")
    assert connection.execute(sql).fetchall() == oracle.execute(sql).fetchall()
    return get_last_query(connection)


def test_statement_succeeds_by_default(orders_cluster):
    run_count(orders_cluster, MARGIN_PREDICATE)


def test_operands_are_not_downloaded(orders_cluster):
    statistics = run_count(orders_cluster, MARGIN_PREDICATE, 1_000_000_000)
    assert statistics["bytes_downloaded"] < 256 << 10


def test_predicate_prunes(orders_cluster):
    assert run_count(orders_cluster, "id * 3 < 100")["rows_scanned"] < ROW_COUNT / 2


def test_without_arithmetic_control(orders_cluster):
    assert run_count(orders_cluster, "revenue > cost")["bytes_downloaded"] < 256 << 10
    assert run_count(orders_cluster, "id < 34")["rows_scanned"] < ROW_COUNT / 2
