"""The operand of an expression over one local input stays on the client wherever that expression is written."""

import pytest

from harness.results import assert_results_equal, fetch_result

pytestmark = pytest.mark.shares_cluster


REMOTE_SQL = "SELECT i AS id, i % 12 AS route_id, i % 5 AS weight FROM range(300) t(i)"
# The routes from 12 have no remote rows, and their `document` is invalid.
LOCAL_SQL = """
    CREATE TYPE tier AS ENUM ('gold', 'silver', 'unused label');
    CREATE TABLE routes AS
    SELECT i AS route_id, CASE WHEN i % 5 > 0 THEN chr((75 + i % 3)::INTEGER) || repeat(' memo', i % 4) END AS memo,
           if(i < 12, '{"n":' || i % 3 || '}', 'invalid') AS document, ['gold', 'silver'][i % 3]::tier AS tier
    FROM range(2, 15) t(i)"""
JOIN = "FROM routes p JOIN wh.trips s USING (route_id)"
OUTER_JOIN = "FROM wh.trips s LEFT JOIN routes p USING (route_id)"
JOINED = f"joined AS MATERIALIZED (SELECT id, memo, document, weight {OUTER_JOIN})"
# The cluster needs only ids and ranks for these.
OPAQUE_QUERIES = [
    f"SELECT id, row_number() OVER (PARTITION BY left(memo, 1) ORDER BY id) {OUTER_JOIN}",
    f"SELECT id {JOIN} QUALIFY rank() OVER (PARTITION BY document ->> 'n' ORDER BY length(memo), id) <= 2",
    f"SELECT id, count(memo) OVER w, count(DISTINCT memo) OVER w, min(memo) OVER w {JOIN} WINDOW w AS (ORDER BY id)",
    f"SELECT id, lag(memo) OVER w, lead(upper(memo), 2) OVER w, last_value(memo IGNORE NULLS) OVER w {OUTER_JOIN} "
    "WINDOW w AS (PARTITION BY weight ORDER BY id)",
    f"SELECT id, left(lag(memo) OVER w, 1), nth_value(tier, 2) OVER w::VARCHAR {JOIN} WINDOW w AS (ORDER BY id)",
    f"SELECT weight, arg_max(memo, id), arg_min(tier, id)::VARCHAR, upper(first(memo ORDER BY id)) {JOIN} GROUP BY 1",
    f"SELECT id FROM (SELECT id, memo {JOIN}) ORDER BY memo COLLATE nocase DESC, id LIMIT 7",
    "SELECT p.route_id, id FROM routes p LEFT JOIN wh.trips s ON s.id < 3 AND memo = 'K memo' OR s.id = 9",
    f"SELECT left(memo, 1) FROM (SELECT DISTINCT memo, weight {OUTER_JOIN})",
    f"SELECT left(memo, 1), id FROM (SELECT DISTINCT ON (weight) memo, id {JOIN} ORDER BY weight, id DESC)",
    f"SELECT left(memo, 1), weight, count(*), grouping(memo) {JOIN} GROUP BY CUBE (memo, weight)",
    f"SELECT left(memo, 1), count(*) FROM (SELECT memo, id {JOIN} UNION SELECT memo, weight {OUTER_JOIN}) GROUP BY 1",
    f"WITH {JOINED} SELECT length(a.memo), b.document ->> 'n' FROM joined a JOIN joined b ON a.id = b.weight",
    f"WITH {JOINED} SELECT upper(memo), id FROM joined EXCEPT SELECT memo, weight FROM joined",
    f"WITH {JOINED} SELECT id, lower(memo) FROM joined WHERE id IN (SELECT weight FROM joined)",
    f"SELECT typeof(tier), enum_range(NULL::tier), weight {JOIN} GROUP BY ALL",
    f"SELECT t.id, name FROM wh.trips t LEFT JOIN (SELECT id + 1 AS id, typeof(tier) AS name {JOIN}) USING (id)",
]
# These upload the value of the expression.
COMPUTING_QUERIES = [
    "SELECT p.route_id, count(*) FROM routes p JOIN wh.trips s ON s.weight > length(memo) GROUP BY 1",
    "SELECT p.route_id, id FROM routes p FULL JOIN wh.trips s ON s.id BETWEEN length(memo) AND ascii(memo)",
    "SELECT p.route_id, id FROM routes p LEFT JOIN wh.trips s ON s.id = p.route_id OR left(memo, 1) = 'K'",
    "SELECT id FROM wh.trips s SEMI JOIN routes p ON s.id < length(memo) OR s.id = p.route_id",
    "SELECT p.route_id, id FROM routes p ASOF JOIN wh.trips s ON length(memo) >= s.id",
    "SELECT (SELECT count(*) FROM wh.trips s WHERE s.route_id = p.route_id AND left(p.memo, 1) = 'K') FROM routes p",
    "SELECT route_id, EXISTS (FROM wh.trips s WHERE s.weight > length(memo) OR s.id < p.route_id - 9) FROM routes p",
    "SELECT route_id, 7 IN (SELECT id + length(memo) FROM wh.trips s WHERE s.id < p.route_id) FROM routes p",
    f"SELECT id, sum(length(memo)) OVER (ORDER BY id RANGE 3 PRECEDING) {JOIN}",
    f"SELECT id, unnest(string_split(memo, 'e')) {JOIN}",
]
# DuckDB's NULL for a missing row or a grouping set is not that of the expression.
OTHER_QUERIES = [
    f"SELECT id, concat(lag(memo, 7) OVER (ORDER BY id), 'x'), upper(lag(memo, 1, 'z') OVER (ORDER BY id)) {JOIN}",
    f"SELECT concat(memo, 'x'), memo || document, count(*) {JOIN} GROUP BY ROLLUP (memo, document)",
    f"SELECT weight, nullif(arg_max(memo, id), 'K memo'), nullif(max(memo), 'M') {JOIN} GROUP BY 1",
    f"SELECT typeof(tier) AS name, count(*) {JOIN} GROUP BY ROLLUP (name) HAVING name LIKE 'E%' OR name IS NULL",
    f"SELECT name FROM (SELECT typeof(tier) AS name {JOIN} UNION SELECT memo {JOIN} UNION SELECT 'x' FROM wh.trips)",
]


@pytest.fixture(scope="module", autouse=True)
def load_trips(cluster):
    cluster.load_query("trips", REMOTE_SQL, "--create")


@pytest.fixture(autouse=True)
def create_routes(client, plain_duckdb):
    plain_duckdb.execute(f"ATTACH ':memory:' AS wh; CREATE TABLE wh.trips AS {REMOTE_SQL}; {LOCAL_SQL}")
    client.execute(LOCAL_SQL)


def assert_equal_to_duckdb(client, plain_duckdb, sql):
    assert_results_equal(fetch_result(client, sql), fetch_result(plain_duckdb, sql), is_ordered=False)


@pytest.mark.parametrize("sql", OPAQUE_QUERIES, ids=range(len(OPAQUE_QUERIES)))
def test_no_value_is_uploaded(client, plain_duckdb, sql):
    client.execute("SET splitplan_upload_policy = 'keys_only'")
    assert_equal_to_duckdb(client, plain_duckdb, sql)


@pytest.mark.parametrize("sql", COMPUTING_QUERIES, ids=range(len(COMPUTING_QUERIES)))
def test_operand_is_not_uploaded(client, plain_duckdb, sql):
    assert_equal_to_duckdb(client, plain_duckdb, sql)
    plan = client.execute(f"EXPLAIN (FORMAT JSON) {sql}").fetchone()[1]
    assert '"memo (value)' not in plan
    assert '"memo (join key)' not in plan


@pytest.mark.parametrize("sql", OTHER_QUERIES, ids=range(len(OTHER_QUERIES)))
def test_expression_that_cannot_move(client, plain_duckdb, sql):
    assert_equal_to_duckdb(client, plain_duckdb, sql)
