"""Joins on residual predicates, disjunctions and intervals, and ASOF joins, compared with DuckDB's nested loop."""

import json

import duckdb
import pytest

from harness.cluster import connect_plain_duckdb, run_cluster

ROWS = """
    SELECT i AS id, nullif(hash(i, 1) % 40, 0)::INTEGER AS key, nullif(hash(i, 2) % 900, 7)::BIGINT AS other,
           'Code' || nullif(hash(i, 3) % 5, 0) AS code, nullif(hash(i, 4) % 300, 1)::INTEGER - 100 AS low,
           low + if(i % 50 = 0, 200, nullif(hash(i, 5) % 9, 0)::INTEGER - 2) AS high, DATE '2024-01-01' + low AS day,
           ['nan', 'inf', '-inf', '-0.0', '0.0', (low / 4)::VARCHAR][least(1 + i % 40, 6)]::DOUBLE AS real,
           [-9223372036854775808, 9223372036854775807, low][least(1 + i % 30, 3)] AS extreme,
           hash(low) AS unsigned, low::DECIMAL(38) * 100000000000000000000 AS huge, 'a long prefix ' || low AS text,
           TIMESTAMP '1970-01-01' + to_microseconds(low * 3600000000 * 41 + i % 3 - 1) AS moment,
           i % 2 = 0 AS is_numeric, if(is_numeric, key::VARCHAR, 'x') AS digits
    FROM range({}) source(i)"""
ROW_RANGES = {"large": "2600", "small": "5000, 5300", "empty": "0"}
CONDITIONS = [
    "a.key = b.key AND a.low > 50",
    "a.key = b.key AND b.low > 50 AND a.code = 'Code1'",
    "a.key = b.key AND a.low + b.low > 200",
    "a.key = b.key AND a.other <> b.other AND a.low < b.low",
    "a.key IS NOT DISTINCT FROM b.key AND a.low > 0 AND b.high > 0",
    "a.code IS NOT DISTINCT FROM b.code AND a.low BETWEEN b.low AND b.high",
    "a.code = b.code AND a.key = b.key AND a.low >= b.low",
    "a.code = b.code AND a.low > b.low AND a.low < b.high AND a.id % 3 <> b.id % 2",
    "upper(a.code) COLLATE NOCASE = b.code AND a.day BETWEEN b.day - 2 AND b.day + INTERVAL 1 DAY",
    "a.low <= b.high AND a.high >= b.low AND a.other < b.other",
    "a.low BETWEEN b.low AND b.high AND a.key > 20",
    "a.key = b.key AND a.low >= b.low AND (a.low < b.high OR b.high IS NULL)",
    "a.code = b.code AND a.low >= b.low AND (a.low < b.high OR b.high IS NULL)",
    "a.key = b.key OR a.other = b.other",
    "a.other IN (b.other, b.low, b.high)",
    "a.other = b.other OR (a.code = b.code AND a.low = b.high) OR (b.key IS NULL AND a.key = 3)",
    "a.other = b.other OR a.other = b.other + 1",
    "a.code = b.code AND (a.key = b.key OR a.low = b.low)",
    "a.key = b.key AND a.real < b.real",
    "a.real = b.real AND a.low::FLOAT >= b.real::FLOAT",
    "a.key = b.key AND a.extreme > b.extreme",
    "a.key = b.key AND a.extreme < b.extreme AND a.unsigned >= b.unsigned",
    "a.huge > b.huge AND a.text <= b.text AND a.key = b.key",
    "a.key = b.key AND upper(a.text) COLLATE NOCASE > b.text",
    "to_hours(24 * a.key) = to_days(b.key) AND a.low + b.low > 0",
    "a.code = b.code AND a.day - b.day BETWEEN -1 AND 2",
    "abs(b.other - a.other) < 3",
    "abs(a.huge - b.huge) <= 100000000000000000000 AND a.key = b.key",
    "a.code = b.code AND a.moment >= b.moment AND a.moment - b.moment <= INTERVAL 41 HOUR",
    "b.moment - a.moment BETWEEN INTERVAL '-1 month' AND INTERVAL '-29 days -1 hour'",
    "date_diff('day', b.moment, a.moment) = 1",
    "a.key = b.key AND abs(date_diff('hour', a.day, b.day)) <= 48",
    "a.key = b.key AND abs(a.low - b.low) > 3 AND a.low - b.high < 9",
    "[a.id % 99] = [b.id % 99] AND a.low < b.low",
]
PLACEMENTS = [("wh.large", "small"), ("small", "wh.large"), ("wh.large", "wh.small"), ("wh.small", "wh.large")]
SHUFFLE_SETTINGS = {
    "max_broadcast_bytes": 1,
    "max_gather_rows": 1,
    "row_cost_factor": 1000,
    "max_task_milliseconds": 25,
}


@pytest.fixture(scope="module", params=[{}, SHUFFLE_SETTINGS], ids=["broadcast", "shuffle"])
def cluster(tmp_path_factory, request):
    settings_path = tmp_path_factory.mktemp("settings") / "settings.json"
    settings_path.write_text(json.dumps({"coordinator": request.param}))
    arguments = ("--workers", 2, "--worker-threads", 2, "--settings", settings_path)
    with run_cluster(tmp_path_factory.mktemp("cluster"), *arguments) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def oracle():
    with connect_plain_duckdb(threads=2) as connection:
        connection.execute("SET disabled_optimizers = 'deliminator'")  # It makes <> true for NULL.
        for name, row_range in ROW_RANGES.items():
            connection.execute(f"CREATE TABLE {name} AS {ROWS.format(row_range)}")
        yield connection


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect_client() as connection:
        for name, row_range in ROW_RANGES.items():
            sql = ROWS.format(row_range)
            cluster.load_query(name, sql, "--create", "--partition-by", "id // 2100")
            connection.execute(f"CREATE TABLE memory.{name} AS {sql}")
        yield connection


def make_query(left, join_type, right, condition):
    columns = "a.id" if join_type.endswith(("SEMI", "ANTI")) else "a.id, b.id, b.text"
    return f"SELECT count(*), sum(hash({columns})) FROM {left} a {join_type} JOIN {right} b ON {condition}"


@pytest.mark.parametrize("condition", CONDITIONS)
def test_join_equals_nested_loop(client, oracle, condition):
    for left, right in PLACEMENTS:
        tables = [name.removeprefix("wh.") for name in (left, right)]
        oracle.execute(f"""CREATE OR REPLACE TABLE pairs AS SELECT a.id, b.id AS match_id
                           FROM {tables[0]} a JOIN {tables[1]} b ON CASE WHEN {condition} THEN true END""")
        matches = f"(FROM {tables[0]} LEFT JOIN pairs USING (id))"
        for join_type in ("INNER", "LEFT", "FULL", "SEMI", "ANTI"):
            if join_type in ("SEMI", "ANTI"):
                definition = make_query(tables[0], join_type, "pairs", "a.id = b.id")
            else:
                definition = make_query(matches, join_type, tables[1], "a.match_id = b.id")
            sql = make_query(left, join_type, right, condition)
            assert client.execute(sql).fetchall() == oracle.execute(definition).fetchall(), sql


@pytest.mark.parametrize("join_type", ["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
def test_join_with_empty_side(client, oracle, join_type):
    for left, right in (("wh.small", "empty"), ("wh.empty", "small"), ("small", "wh.empty"), ("wh.empty", "wh.small")):
        for condition in ("a.key = b.key AND a.low + b.low > 0", "a.key = b.key OR a.text BETWEEN b.code AND b.text"):
            sql = make_query(left, join_type, right, condition)
            assert client.execute(sql).fetchall() == oracle.execute(sql.replace("wh.", "")).fetchall(), sql


@pytest.mark.parametrize("condition", CONDITIONS)
def test_correlated_subquery_equals_duckdb(client, oracle, condition):
    for left, right in PLACEMENTS:
        subquery = f"FROM {right} b WHERE {condition}"
        for sql in (
            f"SELECT sum(hash(a.id, EXISTS ({subquery}), a.high IN (SELECT b.high {subquery}))) FROM {left} a",
            f"SELECT sum(hash(a.id)) FROM {left} a WHERE EXISTS ({subquery})",
            f"SELECT sum(hash(a.id, a.low)) FROM {left} a WHERE NOT EXISTS ({subquery})",
        ):
            assert client.execute(sql).fetchall() == oracle.execute(sql.replace("wh.", "")).fetchall(), sql


@pytest.mark.parametrize("comparison", [">=", ">", "<=", "<"])
@pytest.mark.parametrize(("keys", "column"), [("", "day"), ("code", "real"), ("code key", "extreme"), ("key", "text")])
def test_asof_join_finds_nearest_value(client, oracle, keys, column, comparison):
    condition = " AND ".join([*(f"a.{key} = b.{key}" for key in keys.split()), f"a.{column} {comparison} b.{column}"])
    nearest = "max" if comparison[0] == ">" else "min"
    for left, right in PLACEMENTS:
        definition = f"""SELECT a.id, {nearest}(b.{column}) AS value
                         FROM {left} a LEFT JOIN {right} b ON CASE WHEN {condition} THEN true END GROUP BY a.id"""
        for join_type, predicate in (("", "value IS NOT NULL"), ("LEFT", "true")):
            expected_sql = f"SELECT count(*), sum(hash(id, value)) FROM ({definition}) WHERE {predicate}"
            join = f"{left} a ASOF {join_type} JOIN {right} b ON {condition}"
            sql = f"SELECT count(*), sum(hash(a.id, b.{column})) FROM {join}"
            assert client.execute(sql).fetchall() == oracle.execute(expected_sql.replace("wh.", "")).fetchall(), sql


@pytest.mark.parametrize(("left", "right"), PLACEMENTS)
def test_predicate_guards_a_cast(client, oracle, left, right):
    for condition in (
        "b.is_numeric AND a.key = b.digits::INTEGER",
        "a.is_numeric AND a.digits::INTEGER = b.key AND a.low + b.low > 0",
        "a.id * 2 = b.id AND b.digits::INTEGER + a.low > 0",
        "(b.is_numeric AND a.key = b.digits::INTEGER) OR a.other = b.other",
    ):
        sql = make_query(left, "FULL", right, condition)
        definition = sql.replace("wh.", "").replace("digits::INTEGER", "key")
        assert client.execute(sql).fetchall() == oracle.execute(definition).fetchall(), sql
    with pytest.raises(duckdb.Error, match="Could not convert string 'x'"):
        client.execute(make_query(left, "LEFT", right, "a.key = b.digits::INTEGER OR a.other = b.other")).fetchall()


def test_join_in_recursive_cte(client, oracle):
    sql = """WITH RECURSIVE walk(position, depth) AS (
                 SELECT low, 0 FROM wh.small WHERE id < 5010 UNION
                 SELECT b.high, depth + 1 FROM walk LEFT JOIN wh.small b
                 ON position BETWEEN b.low AND b.high AND position % 2 = b.id % 3 AND position + b.id > 5100
                 WHERE depth < 4)
             SELECT count(*), sum(hash(position, depth)) FROM walk"""
    assert client.execute(sql).fetchall() == oracle.execute(sql.replace("wh.", "")).fetchall()


def test_cost_is_not_the_product_of_the_inputs(cluster, client):
    """Comparing all pairs, or all pairs with equal `parity`, would take several minutes for each query."""
    row_count = 400_000
    cluster.load_query("numbers", f"SELECT i AS id, i % 2 AS parity FROM range({row_count}) source(i)", "--create")
    for join_type, condition, expected_count in (
        ("LEFT", "a.id = b.id AND a.parity = 0", row_count),
        ("ANTI", "a.id = b.id AND a.parity + b.parity = 0", row_count // 2),
        ("FULL", "a.id = b.id OR a.id = -b.id", row_count),
        ("INNER", "a.parity = b.parity AND (a.id = b.id OR -a.parity = b.id)", row_count * 3 // 2 - 1),
        ("INNER", "a.parity = b.parity AND a.id BETWEEN b.id AND b.id + 1", row_count),
        ("INNER", "a.parity = b.parity AND a.id - b.id BETWEEN 0 AND 1", row_count),
        ("LEFT", "abs(a.id - b.id) < 1", row_count),
        ("SEMI", "a.id > b.id AND a.id < b.id + 2", row_count - 1),
        ("SEMI", "a.parity = b.parity AND a.id > b.id + 399990", 8),
    ):
        sql = f"SELECT count(*) FROM wh.numbers a {join_type} JOIN wh.numbers b ON {condition}"
        assert client.execute(sql).fetchall() == [(expected_count,)], sql
