"""An ASOF join whose right input refers to an outer query must find the nearest row for each outer row."""

import itertools

import pytest

pytestmark = pytest.mark.shares_cluster


SETUP_SQL = """
    CREATE TABLE reports AS FROM (VALUES (3, [1, 2]), (20, [8, 30]), (20, [9]), (45, []), (NULL, NULL)) t(cutoff, days);
    CREATE TABLE orders AS FROM wh.orders; CREATE TABLE rates AS FROM wh.rates"""
RIGHT_INPUTS = {
    "filter": "(FROM {rates} WHERE day <= cutoff)",
    "null_cutoff": "(FROM {rates} WHERE day <= coalesce(cutoff, 11))",
    "constant": "(SELECT cutoff AS day, 1 AS rate)",
    "list": "(FROM {rates} WHERE list_contains(days, day))",
    "unnest": "(SELECT day, cutoff AS rate FROM unnest(days) u(day))",
    "limit": "(FROM {rates} WHERE day <= cutoff ORDER BY day DESC LIMIT 2)",
    "distinct": "(SELECT DISTINCT day // 4 AS day, 1 AS rate FROM {rates} WHERE day <= cutoff)",
    "aggregate": "(SELECT max(day) AS day, count(*) AS rate FROM {rates} WHERE day <= cutoff)",
    "union": "(FROM {rates} WHERE day <= cutoff UNION SELECT 40, 0)",
    "cte": "(WITH known AS MATERIALIZED (FROM {rates} WHERE day <= cutoff) FROM known)",
}
JOINS = {
    "inner": "ASOF JOIN {} r ON o.ordered >= r.day",
    "further_predicate": "ASOF JOIN {} r ON o.ordered >= r.day AND o.ordered + r.rate <> 14",
    "right": "ASOF RIGHT JOIN {} r ON o.ordered >= r.day",
}


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table("orders", "SELECT i * 7 AS ordered FROM range(8) t(i)")
    small_cluster.create_table("rates", "SELECT i * 2 AS day, i AS rate FROM range(20) t(i)")
    return small_cluster.connect().execute(SETUP_SQL), small_cluster.connect_oracle().execute(SETUP_SQL)


def check_join(connections, join, orders, rates):
    """The expected rows come from one uncorrelated statement per outer row."""
    client, oracle = connections
    subquery = f"SELECT ordered, r.day, rate FROM {orders} o " + join.format(rates=rates)
    expected_rows = []
    for cutoff, days in oracle.execute("FROM reports").fetchall():
        client.execute("SET VARIABLE cutoff = ?::INTEGER", [cutoff]).execute("SET VARIABLE days = ?::INTEGER[]", [days])
        sql = subquery.replace("cutoff", "getvariable('cutoff')").replace("days", "getvariable('days')")
        expected_rows += [(cutoff, *row) for row in client.execute(sql).fetchall()]
    rows = client.execute(f"SELECT cutoff, q.* FROM reports, LATERAL ({subquery}) q").fetchall()
    assert sorted(rows, key=repr) == sorted(expected_rows, key=repr)
    counts = client.execute(f"SELECT (SELECT count(*) FROM ({subquery})) FROM reports").fetchall()
    assert sum(count for (count,) in counts) == len(expected_rows)


# A correlated LIMIT becomes a filter, for which a right join is UNSUPPORTED.
@pytest.mark.parametrize(
    ("join_name", "input_name"), [pair for pair in itertools.product(JOINS, RIGHT_INPUTS) if pair != ("right", "limit")]
)
def test_each_outer_row_has_own_matches(connections, join_name, input_name):
    check_join(connections, JOINS[join_name].format(RIGHT_INPUTS[input_name]), "wh.orders", "wh.rates")


@pytest.mark.parametrize(("orders", "rates"), [("orders", "wh.rates"), ("wh.orders", "rates")])
def test_local_input(connections, orders, rates):
    check_join(connections, JOINS["inner"].format(RIGHT_INPUTS["filter"]), orders, rates)


def test_result_follows_definition(connections):
    sql = """
        SELECT cutoff, day FROM reports, LATERAL (
            FROM wh.orders ASOF JOIN (FROM wh.rates WHERE day <= cutoff) ON ordered >= day)
        WHERE ordered = 28 ORDER BY ALL"""
    assert connections[0].execute(sql).fetchall() == [(3, 2), (20, 20), (20, 20), (45, 28)]
