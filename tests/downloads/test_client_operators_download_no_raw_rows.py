"""An ENUM definition, a lateral table function and a shared CTE must not download needless rows."""

import pytest

from harness.fault_proxies import RecordingProxy
from harness.queries import check_raw_download_is_refused, connect_endpoint

SETUP_SQL = "CREATE TABLE tracked AS SELECT i * 1000 AS id FROM range(5) t(i)"
LABEL_QUERIES = {
    "sorted": "SELECT mode FROM wh.shipments ORDER BY mode DESC",
    "sorted_by_other_column": "SELECT mode FROM wh.shipments ORDER BY note",
    "cast": "SELECT id % 9 + 5 FROM wh.shipments ORDER BY 1",
    "distinct": "SELECT DISTINCT mode FROM wh.shipments ORDER BY 1",
    "cte": "WITH c AS MATERIALIZED (FROM wh.shipments) SELECT upper(mode) FROM c ORDER BY id DESC",
}


@pytest.fixture(scope="module")
def proxy(small_cluster):
    small_cluster.create_table(
        "shipments",
        """SELECT i AS id, 'mode ' || hash(i) % 200 AS mode, md5(i::VARCHAR) AS note,
                  '{"key":"' || md5(i::VARCHAR) || '"}' AS document FROM range(200000) t(i)""",
    )
    return RecordingProxy(small_cluster.state["endpoint"])


def check_download_bound(cluster, proxy, sql):
    connection = connect_endpoint(cluster, proxy.endpoint).execute(SETUP_SQL)
    proxy.reset_counters()
    rows = connection.execute(sql).fetchall()
    assert rows == cluster.connect_oracle().execute(SETUP_SQL).execute(sql).fetchall()
    assert proxy.bytes_downloaded <= 2 * len(repr(rows)) + (64 << 10)


def check_refusal(cluster, proxy, sql):
    rows = check_raw_download_is_refused(connect_endpoint(cluster, proxy.endpoint).execute(SETUP_SQL), proxy, sql)
    assert rows == cluster.connect_oracle().execute(SETUP_SQL).execute(sql).fetchall()


@pytest.mark.parametrize("query_name", LABEL_QUERIES)
def test_sorted_enum_definition(small_cluster, proxy, query_name):
    sql = f"CREATE TYPE label AS ENUM ({LABEL_QUERIES[query_name]}); SELECT enum_range(NULL::label)"
    check_download_bound(small_cluster, proxy, sql)


def test_unsorted_enum_definition(small_cluster, proxy):
    sql = "CREATE TYPE label AS ENUM (SELECT mode FROM wh.shipments); SELECT list_sort(enum_range(NULL::label))"
    check_download_bound(small_cluster, proxy, sql)


def test_pivot_in_subquery(small_cluster, proxy):
    sql = (
        "PIVOT (SELECT mode, id FROM wh.shipments) ON mode IN (SELECT mode FROM wh.shipments ORDER BY 1) USING max(id)"
    )
    check_download_bound(small_cluster, proxy, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT s.id, e.value FROM wh.shipments s, json_each(s.document) e WHERE s.id < 5 ORDER BY 1",
        "SELECT id, value FROM (SELECT s.id, e.value FROM wh.shipments s, json_each(s.document) e) "
        "JOIN tracked USING (id) ORDER BY id",
        "SELECT s.id, e.value FROM wh.shipments s, json_each(s.document) e WHERE s.id IN (FROM tracked) ORDER BY 1",
        "SELECT s.id, e.value FROM wh.shipments s JOIN tracked USING (id), json_tree(s.document) e ORDER BY ALL",
    ],
    ids=["filter", "join_above", "semi_join", "join_below"],
)
def test_lateral_function_gets_matching_rows(small_cluster, proxy, sql):
    check_download_bound(small_cluster, proxy, sql)


def test_nondeterministic_cte_with_separated_readers(small_cluster, proxy):
    sql = """
        WITH sampled AS (FROM wh.shipments WHERE random() < 2)
        SELECT (SELECT max(note) FROM sampled), count(*) FROM sampled s, json_each(s.document) WHERE s.id < 5"""
    check_refusal(small_cluster, proxy, sql)


def test_enum_definition_with_union(small_cluster, proxy):
    sql = """
        CREATE TYPE label AS ENUM (SELECT 'unknown' UNION ALL SELECT mode FROM wh.shipments);
        SELECT list_sort(enum_range(NULL::label))"""
    check_download_bound(small_cluster, proxy, sql)


def test_local_predicate_above_lateral_function(small_cluster, proxy):
    sql = """
        SELECT s.id, e.value FROM tracked t JOIN wh.shipments s ON t.id = s.id % 5 * 1000, json_each(s.document) e
        WHERE s.id + t.id < 5 ORDER BY 1"""
    check_refusal(small_cluster, proxy, sql)


def test_udf_as_range_frame_key(small_cluster, proxy):
    connection = connect_endpoint(small_cluster, proxy.endpoint).execute(SETUP_SQL)
    connection.create_function("scale", lambda value: value * 10, ["BIGINT"], "BIGINT")
    sql = """
        SELECT DISTINCT max(note) OVER (ORDER BY scale(t.id) RANGE BETWEEN 10 PRECEDING AND UNBOUNDED FOLLOWING)
        FROM tracked t JOIN wh.shipments s ON t.id = s.id % 5 * 1000"""
    assert 0 < len(check_raw_download_is_refused(connection, proxy, sql)) <= 5
