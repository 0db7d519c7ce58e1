"""Rewrites of aggregates, windows and joins, revised plans, and the scan's own evaluation of expressions."""

import json
import random

import duckdb
import pytest

from harness.cluster import run_cluster
from harness.results import assert_results_equal, fetch_result

EVENTS_SQL = """
    SELECT i AS id, if(i % 31 > 0, hash(i) % 9000, NULL)::INTEGER AS account, (i % 5000)::INTEGER AS item,
           ['red', 'RED', 'green', NULL, 'a label of over twelve bytes', ''][1 + i % 6] AS label,
           if(i % 7 > 0, i * 37 % 201 - 100, NULL)::SMALLINT AS small, (i * 13 % 977 / 4)::DECIMAL(9, 2) AS price,
           if(i % 11 > 0, (i * 7919 % 20001 - 10000) / 200, NULL) AS ratio, if(i % 13 > 0, i % 3 = 0, NULL) AS flag,
           ['nan', '-nan', 'inf', '-inf', '0.49999999999999994', '1e308', NULL][1 + i % 7]::DOUBLE AS special,
           TIMESTAMP '1969-12-01' + to_seconds(i * 97) AS moment,
           if(i = 119999, DATE 'infinity', DATE '1969-11-01' + (i % 300)::INTEGER) AS day,
           (i % 3 - 1) * (1::BIGINT << (i // 1920)) AS growing, left(md5((i % 50)::VARCHAR), i // 8000) AS longer
    FROM range(120000) source(i)"""
QUERIES = [
    # Keys and sums that outgrow their packed representation.
    "SELECT growing, longer, growing::HUGEINT * growing * (id % 3 - 1), count(DISTINCT item) FROM {0} GROUP BY ALL",
    "SELECT id % 3, label, sum(growing), sum(growing::HUGEINT * 1000), sum(small), list(id)[:0] FROM {0} GROUP BY ALL",
    # Exchanged states.
    """SELECT label, corr(ratio, ratio + small), regr_slope(id, id + price) FILTER (flag), regr_count(ratio, small),
              covar_samp(id, item), kurtosis(price), approx_count_distinct(longer), avg(to_seconds(id)), median(small)
       FROM {0} GROUP BY ROLLUP (label)""",
    "SELECT corr(ratio, small), regr_count(ratio, small), approx_count_distinct(label) FROM {0} WHERE id % 2 = 2",
    "SELECT label, regr_r2(id, item), count(DISTINCT longer), count(DISTINCT account) FROM {0} GROUP BY ALL",
    # Aggregates that ignore duplicates.
    """SELECT flag, count(DISTINCT label), count(DISTINCT account) FILTER (small > 0), sum(DISTINCT price), sum(id),
              count(DISTINCT label) FILTER (id < 0), max(label) FILTER (id < 0) FROM {0} GROUP BY ALL""",
    "SELECT count(DISTINCT label), count(DISTINCT longer), count(*) FROM {0} WHERE id % 2 > 1",
    "SELECT account, count(DISTINCT longer), max(label) FILTER (flag), min(longer), sum(price) FROM {0} GROUP BY ALL",
    "SELECT id % 14 // 2, min(special), max(special), min(ratio), max(ratio) FILTER (flag) FROM {0} GROUP BY ALL",
    "SELECT small, min(special), max(special), max(label COLLATE NOCASE) = 'red' FROM {0} WHERE id < 300 GROUP BY ALL",
    """SELECT account, string_agg(label, '>' ORDER BY small DESC NULLS FIRST, id), count(*),
              list(id ORDER BY small DESC NULLS FIRST, id) FILTER (flag) FROM {0} GROUP BY ALL""",
    "SELECT flag, md5(string_agg(longer ORDER BY label COLLATE NOCASE, -id)) FROM {0} GROUP BY ALL",
    "SELECT item, list(DISTINCT label ORDER BY label DESC) FROM {0} GROUP BY ALL",
    """SELECT item, first(id), last(id), list(small), string_agg(DISTINCT label ORDER BY label)
       FROM (FROM {0} ORDER BY price, id) GROUP BY ALL""",
    # Windows and DISTINCT ON.
    "SELECT id, max(price) OVER w, avg(small) OVER w, count(*) OVER w FROM {0} WINDOW w AS (PARTITION BY account)",
    "SELECT id, sum(price) FILTER (small > 0) OVER (PARTITION BY label, flag) FROM {0} QUALIFY id % 9 = 0",
    "SELECT id, count(*) OVER (PARTITION BY label COLLATE NOCASE) FROM {0} QUALIFY id < 99",
    """SELECT id, total FROM (SELECT id, sum(id) OVER (PARTITION BY item) AS total FROM {0})
       WHERE id IN (SELECT account FROM {0} WHERE id < 50)""",
    """SELECT id, percent_rank() OVER w, cume_dist() OVER w, avg(price) OVER w, avg(small) OVER w FROM {0}
       WHERE id < 30000 WINDOW w AS (PARTITION BY account ORDER BY flag)""",
    "SELECT sum(id) FROM (SELECT id, rank() OVER (PARTITION BY flag ORDER BY price) FROM {0}) WHERE id % 3 = 0",
    "SELECT DISTINCT ON (account) account, id, label FROM {0} ORDER BY account, small DESC NULLS FIRST, id",
    "SELECT label, sum(id) FROM (SELECT DISTINCT ON (item) * FROM {0} ORDER BY item, longer, id) GROUP BY ALL",
    # Joins with deduplicated keys, and with the partitions of an aggregate.
    "SELECT id, id IN (SELECT account FROM {0} WHERE flag) AS is_member FROM {0} WHERE id < 20000",
    "SELECT count(*) FROM {0} WHERE account NOT IN (SELECT item FROM {0} WHERE small > 0)",
    "SELECT EXISTS (FROM {0} b WHERE b.item = a.account AND b.id < 900) AS is_member, count(*) FROM {0} a GROUP BY ALL",
    """SELECT count(*), sum(a.total), sum(b.id) FROM (SELECT flag, account, sum(id) AS total FROM {0} GROUP BY ALL) a
       FULL JOIN {0} b ON a.account = b.id AND a.flag = b.flag AND a.total % 2 = b.item % 2""",
    *(
        f"SELECT time_bucket(INTERVAL '{width}', moment), count(*), count(label) FROM {{0}} GROUP BY ALL"
        for width in ("7 minutes", "90 seconds", "5 hours", "1 day 1 hour", "1 week", "2 months")
    ),
]
# Templates by result type. A capital letter stands for an operand of that type.
EXPRESSIONS = {
    "I": "small|account|7|NULL::int|growing|I + I|I * I|I // 7|I % 10|I // I|coalesce(I, I)|(B)::int|"
    "moment::date - day|case when B then I when B then I end|if(B, I, I)|if(label = '', 0, length(label))",
    "D": "ratio|special|price::double|0e0|3e0|(I)::double|D / D|floor(D)|round(D)|round(D, 2)|"
    "coalesce(D, D)|if(B, D, D)",
    "B": "flag|label = 'red'|longer like 'a%'|day < moment|year(moment) = 1970|I < I|D >= D|B and B|B or B|not B|"
    "label is null|(I) is null|(D) is not null|dayofweek(moment) in (0, 6)",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings = {"max_broadcast_bytes": 200_000, "max_gather_rows": 2000, "row_cost_factor": 10}
    settings_path.write_text(json.dumps({"coordinator": settings}))
    arguments = ("--workers", 2, "--worker-threads", 2, "--settings", settings_path)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    cluster.load_query("events", EVENTS_SQL, "--create", "--partition-by", "id // 50000")
    with cluster.connect_client(threads=2) as connection:
        yield connection.execute(f"CREATE TABLE memory.events AS {EVENTS_SQL}")


def assert_equal_to_local_result(client, sql):
    """`{0}` in `sql` stands for the table."""
    expected = fetch_result(client, f"FROM ({sql.format('memory.events')}) ORDER BY ALL")
    assert_results_equal(fetch_result(client, f"FROM ({sql.format('wh.events')}) ORDER BY ALL"), expected)


@pytest.mark.parametrize("sql", QUERIES, ids=range(len(QUERIES)))
def test_rewritten_query_has_the_local_result(client, sql):
    assert_equal_to_local_result(client, sql)


def generate_expression(generator, type_name, depth):
    templates = EXPRESSIONS[type_name].split("|")
    template = generator.choice(templates[5:] if depth > 0 else templates[:5])
    return "".join(
        f"({generate_expression(generator, character, generator.randrange(depth))})"
        if character in EXPRESSIONS
        else character
        for character in template
    )


@pytest.mark.parametrize("uses_ieee_operations", [True, False])
def test_random_expression_has_the_local_values_and_errors(client, uses_ieee_operations):
    client.execute(f"SET ieee_floating_point_ops = {uses_ieee_operations}")
    generator = random.Random(uses_ieee_operations)
    compared_count = 0
    for _ in range(150):
        expression = generate_expression(generator, generator.choice(list(EXPRESSIONS)), depth=3)
        sql = f"SELECT sum(hash(id, value)) FROM (SELECT id, {expression} AS value FROM {{0}})"
        try:
            expected = client.execute(sql.format("memory.events")).fetchall()
        except duckdb.OutOfRangeException:
            with pytest.raises(duckdb.Error, match="Overflow"):
                client.execute(sql.format("wh.events")).fetchall()
        else:
            assert client.execute(sql.format("wh.events")).fetchall() == expected, expression
            compared_count += 1
    client.execute("RESET ieee_floating_point_ops")
    assert compared_count > 100


@pytest.mark.parametrize(
    ("predicate", "revision_count"),
    [
        ("id // 999999 = 0 AND item // 9999 = 0 AND price // 1 * 0 = 0 AND id % 1 = 0", 1),
        ("id * 7 % 1000 < 1", 1),
        ("id * 7 % 1000 < 900", 0),
    ],
)
def test_join_is_planned_again_if_the_size_of_an_input_was_misestimated(cluster, client, predicate, revision_count):
    def count_revisions():
        return sum(path.read_text().count("revised the plan") for path in cluster.data_directory.glob("logs/coord*"))

    initial_count = count_revisions()
    sql = f"""SELECT count(b.key), sum(a.small) FROM {{0}} a
              LEFT JOIN (SELECT (id * 2)::INTEGER AS key FROM {{0}} WHERE {predicate}) b ON b.key = a.account"""
    assert_equal_to_local_result(client, sql)
    assert count_revisions() - initial_count == revision_count
